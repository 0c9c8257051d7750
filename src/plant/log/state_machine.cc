#include "plant/log/state_machine.h"

#include <algorithm>
#include <span>

#include "base/wall.h"

namespace weir {
namespace {

// Ticks resemble each other, and growing four columns by doubling copies each row again.
void reserve_like(Rows& rows, const Rows& previous) {
  // A tick that its size closed may be followed by a small one, so the room shrinks slowly.
  const size_t size = std::min<size_t>(
      std::max(previous.size() * 5 / 4, previous.series.capacity() * 7 / 8), 1 << 20);
  rows.series.reserve(size);
  rows.time_ns.reserve(size);
  rows.type.reserve(size);
  rows.bits.reserve(size);
}

}  // namespace

// The node that took the lines has checked its clock against a peer's, and against the last time
// given. The leader has not.
Status check_stamp(const Samples& samples, int64_t wall_ns) {
  if (!samples.stamping) return ok();
  const auto [earlier_ns, later_ns] = std::minmax(wall_ns, samples.stamping->about_ns);
  if (later_ns <= add_saturating(earlier_ns, kWallStepMax.count())) return ok();
  return unavailable("nothing was saved, since a line has no time and the leader's clock differs");
}

StateMachine::StateMachine(const Start& start, Catalog& catalog) : catalog_(catalog) {
  open_.contents.header = {.source = start.source,
                           .lineage = start.lineage,
                           .after = start.sealed,
                           .seals_before = start.seal_count,
                           .series_before = start.series_count,
                           .series_after = start.series_count};
  count_names_from(0);
}

void StateMachine::count_names_from(SeriesId first) {
  for (SeriesId id = first; id < open_.contents.header.series_after; ++id) {
    name_bytes_ += bytes_of(catalog_.name(id));
  }
}

Result<std::optional<ClosedTick>> StateMachine::apply(const CommittedEntry& entry,
                                                      const PlantEntry* decoded) {
  const auto take_held = [&](const auto& held) { return take(held, entry); };
  WEIR_ASSIGN(const bool closes,
              decoded != nullptr ? std::visit(take_held, *decoded) : begin_epoch(entry));
  return closes ? std::optional(close(entry)) : std::nullopt;
}

Result<bool> StateMachine::take(const Samples& samples, const CommittedEntry& entry) {
  WEIR_TRY(check_stamp(samples, entry.wall_ns));
  WEIR_TRY(check_room(samples.batch, catalog_, open_.contents.header.series_after, name_bytes_,
                      samples.name_bytes_max));
  WEIR_TRY(add_rows(samples, entry.wall_ns));
  return tick_bytes_ >= kTickBytesMax;
}

Result<bool> StateMachine::take(const InterimWrites& writes, const CommittedEntry& /*entry*/) {
  for (const InterimWrite& write : writes.writes) {
    const Result<PlantEntry> decoded = decode_entry(*write.entry);
    const Samples* samples = decoded.ok() ? std::get_if<Samples>(&*decoded) : nullptr;
    // A malformed one changes nothing, and must not cost the others their place.
    if (samples != nullptr) add_rows(*samples, write.wall_ns).IgnoreError();
  }
  return tick_bytes_ >= kTickBytesMax;
}

Status StateMachine::add_rows(const Samples& samples, int64_t wall_ns) {
  SeriesId& series_count = open_.contents.header.series_after;
  const SeriesId first_new = series_count;
  const size_t first_row = open_.rows.size();
  WEIR_TRY(apply_batch(samples.batch, catalog_, series_count, open_.rows));
  if (samples.stamping) {
    std::ranges::replace(std::span(open_.rows.time_ns).subspan(first_row), kUntimedNs,
                         wall_ns - wall_ns % samples.stamping->unit_ns);
  }
  count_names_from(first_new);
  tick_bytes_ += samples.batch.size();
  return ok();
}

Result<bool> StateMachine::take(const Tick& tick, const CommittedEntry& /*entry*/) {
  seal_asked_ = tick.seal == open_seal();
  return seal_asked_ || !tick_is_empty();
}

Result<bool> StateMachine::take(const Note& /*note*/, const CommittedEntry& /*entry*/) {
  return false;
}

Result<bool> StateMachine::take(const Sealed& /*sealed*/, const CommittedEntry& /*entry*/) {
  return false;
}

Result<bool> StateMachine::take(const Act& act, const CommittedEntry& entry) {
  SpanNotes& notes = open_.contents.notes;
  std::string detail = act.detail;
  if (act.deletion) {
    const std::vector<SeriesId>& series = act.deletion->series;
    const uint64_t listed_end = series.empty() ? 0 : uint64_t{series.back()} + 1;
    if ((series.empty() && !act.later_series) || listed_end > open_.contents.header.series_after ||
        std::ranges::adjacent_find(series, std::greater_equal()) != series.end() ||
        act.deletion->from_ns > act.deletion->to_ns ||
        (act.later_series && act.later_series->first < listed_end)) {
      return corrupt("a malformed deletion");
    }
    Deletion& deletion = notes.deletions.emplace_back(*act.deletion);
    deletion.position = entry.position;
    if (act.later_series) {
      const std::vector<SeriesId> later =
          matching_series(act.later_series->pattern, catalog_, act.later_series->first,
                          open_.contents.header.series_after);
      deletion.series.insert(deletion.series.end(), later.begin(), later.end());
      if (!later.empty())
        detail += fmt::format(", and {} series that came meanwhile", later.size());
    }
  }
  notes.audit.push_back({entry.position, entry.wall_ns, act.actor, act.action, detail});
  if (act.deletion && act.later_series) {
    notes.audit.push_back(pattern_event(
        notes.audit.back(),
        {act.later_series->pattern, open_.contents.header.series_after, entry.log_time}));
  }
  tick_bytes_ += entry.payload->size();
  return true;
}

// A new leader's sender can then name its epoch at once, even on an idle plant.
bool StateMachine::begin_epoch(const CommittedEntry& entry) {
  if (!entry.epoch) return false;
  ++elections_;
  if (open_.contents.header.lineage == 0) open_.contents.header.lineage = *entry.epoch;
  open_.contents.notes.epochs.push_back(
      {entry.position, *entry.epoch, open_.contents.header.after.landmark(), entry.log_time});
  return true;
}

ClosedTick StateMachine::close(const CommittedEntry& entry) {
  seal_bytes_ += std::exchange(tick_bytes_, 0);
  for (const std::string& text : open_.rows.texts) seal_text_bytes_ += text.size();
  const bool seals = std::exchange(seal_asked_, false) || seal_bytes_ >= kSealBytesMax ||
                     seal_text_bytes_ >= kSealTextBytesMax;
  if (seals) {
    seal_bytes_ = seal_text_bytes_ = 0;
    seal_began_.reset();
  } else if (!seal_began_) {
    seal_began_ = entry.log_time;
  }

  ClosedTick closed = std::exchange(open_, {});
  reserve_like(open_.rows, closed.rows);
  SpanHeader& header = closed.contents.header;
  header.last = {entry.position, entry.hash, entry.log_time, entry.wall_ns};
  header.seals_after = header.seals_before + (seals ? 1 : 0);
  for (SeriesId id = header.series_before; id < header.series_after; ++id) {
    closed.contents.names.push_back({id, catalog_.name(id).copy()});
  }

  SpanHeader& next = open_.contents.header = header;
  next.after = header.last;
  next.seals_before = header.seals_after;
  next.series_before = header.series_after;
  return closed;
}

}  // namespace weir
