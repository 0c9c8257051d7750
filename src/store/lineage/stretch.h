// The stretch with which an era begins after a fork, and which cannot simply be read after the
// earlier eras. It is a seam (seam.h), unless an earlier release made the break (doubt.h). Both
// kinds are judged against what the earlier eras have from the parting on.
#pragma once

#include <algorithm>
#include <ranges>
#include <set>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

using SeriesTest = std::function<bool(SeriesId)>;

struct Doubt {
  size_t era = 0;
  Position repeated;      // the last boundary known to be shared, as a plant position
  Position parted;        // the same, as an earlier era shows it
  size_t parted_era = 0;  // which that is, for a seam
  Position last_shown;    // by the earlier eras, for a seam
  Position era_begins;    // a shown position
  uint64_t offset = 0;    // from the era's plant positions to shown ones
  Stretch stretch;        // without its functions
  // Without a seam: whether only the first seconds after the parting are doubted, as in 0.3.0.
  bool ends_soon = false;
  // If set: whether a retention rule has expired this series at `parted`, and so in the stretch.
  SeriesTest expired;
  // The same at the end of the earlier eras, and so in all of a seam.
  SeriesTest expired_at_break;
  // The same up to wall times between the two, and so in what a seam had written by then.
  std::vector<std::pair<int64_t, SeriesTest>> expired_by_time;
};

using SampleId = std::pair<SeriesId, int64_t>;  // a store id, and a time

// These take `parts` whose last era has the stretch.

// The furthest plant position that an earlier era of the same lineage has.
Position earlier_end(const SnapshotParts& parts);
// LineageBreak::shared_through, or a later boundary up to `through` that the acts show to be
// shared.
EraPosition last_shared(const SnapshotParts& parts, const LineageBreak& facts, Position through);

// Whether the piece is of the stretch, or of an earlier era from the parting on.
bool is_compared(const SnapshotParts& parts, const Doubt& doubt, const Piece& piece);
// The first such piece, if there is one.
const Piece* first_piece_since(const SnapshotParts& parts, const Doubt& doubt);
// The series that a rule has erased from those of the earlier eras. Blocks.
Result<std::set<SeriesName>> erased_since(const SnapshotParts& parts, const Doubt& doubt);

// A copy that has only some of the pieces. To read it does not count as a query.
std::shared_ptr<SnapshotParts> with_pieces(const SnapshotParts& parts,
                                           const std::function<bool(const Piece&)>& is_kept);

bool covers(const Deletion& deletion, SampleId sample);

// The least that has each key of a map by SampleId.
template <class Samples>
Selection selection_of(const Samples& samples) {
  Selection selection{.from_ns = INT64_MAX, .to_ns = INT64_MIN};
  for (const auto& [series, time_ns] : samples | std::views::keys) {
    selection.series.push_back(series);
    selection.from_ns = std::min(selection.from_ns, time_ns);
    selection.to_ns = std::max(selection.to_ns, time_ns);
  }
  std::ranges::sort(selection.series);
  selection.series.erase(std::ranges::unique(selection.series).begin(), selection.series.end());
  return selection;
}

}  // namespace weir::storage
