#include "office/lineage/conflict_watch.h"

#include <numeric>

#include "store/lineage/conflicts.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

constexpr Duration kLookEvery = 5s;
// Of plants that ran side by side, a seam may have days of rows.
constexpr int kRestPerSearch = 20;

Result<bool> has_a_conflict(const Snapshot& snapshot, const Progress& progress) {
  Selection all{std::vector<SeriesId>(snapshot.series_count())};
  std::iota(all.series.begin(), all.series.end(), 0);
  bool is_found = false;
  const Status searched = for_each_conflict(snapshot, all, progress, [&](const Conflict&) {
    is_found = true;
    return refused("one is enough");
  });
  if (!is_found) WEIR_TRY(searched);
  return is_found;
}

}  // namespace

// No later position adds a conflict.
Position ConflictWatch::end_of_seams() const {
  const storage::History& history = store_.history();
  for (size_t era = history.working_era(); era > 0; --era) {
    const LineageBreak& facts = store_.breaks()[era - 1];
    if (facts.seam && facts.seam->through > facts.shared_through)
      return std::min(store_.position(), history.shown_end(era, facts.seam->through));
  }
  return {};
}

void ConflictWatch::look() {
  const Duration now = runtime_.now();
  if (now < next_look_at_ || (!has_conflicts_ && end_of_seams() <= searched_through_)) return;
  next_look_at_ = Duration::max();
  runtime_.offload(
      {"office-conflicts", Priority::bulk},
      [snapshot = store_.snapshot(), is_abandoned = is_abandoned_] {
        return has_a_conflict(*snapshot, [&] {
          return *is_abandoned ? unavailable("the replica has closed") : ok();
        });
      },
      lifetime_.guard([this, now, position = store_.position()](const Result<bool>& found) {
        next_look_at_ = now + std::max(kLookEvery, kRestPerSearch * (runtime_.now() - now));
        if (!found.ok()) return;  // the store mends the file
        has_conflicts_ = *found;
        searched_through_ = position;
      }));
}

std::optional<Alarm> ConflictWatch::alarm() const {
  if (!has_conflicts_) return std::nullopt;
  return Alarm{"conflicts",
               fmt::format("two histories of {} differ on some samples, and the office cannot tell "
                           "which wrote last",
                           store_.source()),
               fmt::format("List them with `SELECT * FROM conflicts WHERE source = '{}'`. Then "
                           "write each right value at the plant, or delete the sample there.",
                           store_.source())};
}

}  // namespace weir::office
