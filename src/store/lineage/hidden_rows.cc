#include "store/lineage/hidden_rows.h"

#include "store/lineage/standstill.h"

namespace weir::storage {
namespace {

// The plant position up to which `era` is known to share the history of `rows`.
std::optional<Position> shared_end(const Era& era, const HiddenRows& rows) {
  if (rows.lineage != era.lineage()) return std::nullopt;
  const std::vector<Epoch>& epochs = era.notes()->epochs;
  auto next = epochs.begin();
  if (rows.epoch != 0) {
    next = std::ranges::find(epochs, rows.epoch, &Epoch::id);
    if (next == epochs.end()) return std::nullopt;
    ++next;
  }
  const Position through = std::min(rows.through.position, era.read_through());
  return next == epochs.end() ? through : std::min(through, next->first - 1);
}

// Each gap that has been given up since the note was made may have split an era before it.
size_t era_of(const History& history, const HiddenRows& rows) {
  const size_t splits = std::ranges::count_if(history.breaks(), &LineageBreak::skips_a_gap);
  const size_t last = std::min<size_t>(rows.through.era + splits, history.working_era());
  for (size_t index = rows.through.era; index <= last; ++index) {
    const Era& era = history.ingesters()[index]->era();
    if (rows.through.position > era.origin() && shared_end(era, rows) == rows.through.position) {
      return index;
    }
  }
  return rows.through.era;
}

}  // namespace

HiddenRows hidden_rows(const History& history, const RetentionSetting& setting, Duration age,
                       size_t era, const Boundary& through) {
  const Era& spans = history.ingesters()[era]->era();
  return {setting,
          age,
          {era, through.position},
          spans.lineage(),
          epoch_at(spans, through.position),
          through.wall_ns};
}

Position proved_end(const History& history, const HiddenRows& rows) {
  const size_t era = era_of(history, rows);
  if (era > history.working_era()) return history.position();
  const std::optional<Position> end = shared_end(history.ingesters()[era]->era(), rows);
  return end ? history.shown(era, *end) : Position{};
}

// A history that has parted from the noted one did so later than that was written.
Position hidden_end(const History& history, const HiddenRows& rows) {
  const Position proved = proved_end(history, rows);
  if (proved > Position{} || rows.through.era > history.working_era()) return proved;
  const Era& era = history.ingesters()[rows.through.era]->era();
  const bool is_behind = rows.lineage == era.lineage() &&
                         era.read_through() < rows.through.position &&
                         era.applied().boundary.wall_ns <= rows.wall_ns;
  return is_behind ? history.shown(rows.through.era, era.read_through()) : proved;
}

}  // namespace weir::storage
