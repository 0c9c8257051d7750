#include "store/read/expired_series.h"

#include "base/wall.h"
#include "store/read/kept_rollups.h"
#include "store/read/snapshot_parts.h"

namespace weir {

using namespace storage;

namespace {

// After a lineage break, a store's ids do not tell which series came first.
bool was_registered_after(const SnapshotParts& parts, SeriesId series, int64_t wall_ns) {
  for (size_t era = 0; era < parts.eras.size(); ++era) {
    const std::optional<SeriesId> id = parts.eras[era].ids->to_lineage(series);
    if (!id) continue;
    const auto piece = std::ranges::partition_point(parts.pieces, [&](const Piece& one) {
      return std::pair(one.era, one.stored.header().series_after) <= std::pair(era, *id);
    });
    return piece != parts.pieces.end() && piece->era == era &&
           piece->stored.header().series_before <= *id &&
           piece->stored.header().after.wall_ns >= wall_ns;
  }
  return false;
}

}  // namespace

std::optional<int64_t> expired_until_ns(const Snapshot& snapshot, SeriesId series, Needed needed,
                                        int64_t since_ns) {
  const SnapshotParts& parts = snapshot.parts();
  std::optional<int64_t> until_ns;
  for (const Erased& rows : parts.erased) {
    const int64_t written_ns = add_saturating(rows.through_ns, -Snapshot::kClockLeadMax.count());
    if (written_ns < since_ns || written_ns <= until_ns || series >= rows.series_end) continue;
    if (rows.expired && !rows.expired(parts.catalog->name(series))) continue;
    if (rows.expired && needed == Needed::row_or_rollup &&
        written_ns <= rolled_up_through_ns(snapshot, series))
      continue;
    if (parts.has_plant_ids || !was_registered_after(parts, series, written_ns))
      until_ns = written_ns;
  }
  return until_ns;
}

SeriesId registered_by_floor(const Snapshot& snapshot) {
  const auto& pieces = snapshot.parts().pieces;
  return pieces.begin() == pieces.end() ? snapshot.registered()
                                        : pieces.begin()->stored.header().series_before;
}

bool was_reached_at(const Snapshot& snapshot, Position expired, int64_t wall_ns) {
  const EraView& era = snapshot.parts().eras.front();
  const Boundary& floor = era.floor;
  if (!snapshot.has_plant_ids() || expired >= floor.position ||
      wall_ns > add_saturating(floor.wall_ns, kMarkSlack.count())) {
    return false;
  }
  const std::vector<Epoch>& epochs = era.notes->epochs;
  const auto next = std::ranges::upper_bound(epochs, expired, {}, &Epoch::first);
  if (next == epochs.begin()) return true;
  // Any time without a leader in between makes this too late, which errs on the safe side.
  const auto was_elected_by = [&](const Boundary& later) {
    const Duration before = later.log_time - std::prev(next)->log_time;
    return add_saturating(later.wall_ns, -(before + kMarkSlack).count()) <= wall_ns;
  };
  if (was_elected_by(floor)) return true;
  const std::vector<Boundary>& ends = *era.epoch_ends;
  const auto end = std::ranges::lower_bound(ends, expired, {}, &Boundary::position);
  // Only at its very end can a leader's heartbeats have brought a later time.
  return end != ends.end() && was_elected_by(*end) &&
         (expired == end->position || wall_ns <= add_saturating(end->wall_ns, kMarkSlack.count()));
}

}  // namespace weir
