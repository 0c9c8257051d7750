// Which of a snapshot's pieces a rollup stands for.
#pragma once

#include "store/read/snapshot_parts.h"
#include "store/rollup/spare_rows.h"

namespace weir::storage {

struct Cover {
  RollupPtr rollup;
  size_t era = 0;
  size_t begin = 0;  // of its pieces
  size_t end = 0;
  int64_t min_time_ns = INT64_MAX;
  int64_t max_time_ns = INT64_MIN;
  // Of an annex, if it has some of the series whose spare rows the snapshot reads.
  SpanPtr spare_rows;
  std::vector<SpareTime> spare_times;

  Range shown_in(const SnapshotParts& parts) const {
    const Range range = rollup->name().range;
    return {parts.eras[era].shown(range.after), parts.eras[era].shown(range.last)};
  }
};

// Of consecutive pieces of one era.
RollupName name_of(std::span<const Piece> pieces);

// In order and apart: of the sound rollups that have their pieces' name, the largest, and of equal
// ones the last.
std::shared_ptr<const std::vector<Cover>> find_covers(std::span<const Piece> pieces,
                                                      std::span<const RollupPtr> rollups);
// Those that have any of the pieces [begin, end) of a store's own snapshot.
std::span<const Cover> covers_in(const SnapshotParts& parts, size_t begin, size_t end);

// A snapshot reads the files of an era that lie in this range whole, and as they are stored.
Range plainly_read(const EraView& era);

// Those that hold for this snapshot and may have rows in these times, in order.
std::vector<const Cover*> covers_of(const SnapshotParts& parts, int64_t from_ns, int64_t to_ns);

std::vector<size_t> pieces_outside(const SnapshotParts& parts,
                                   std::span<const Cover* const> covers);

// Of only the pieces that may have rows in the time range, and lie in none of `left_out`.
Snapshot narrowed_to(const Snapshot& snapshot, const Selection& selection,
                     std::span<const Cover* const> left_out);

// For the annexes with rows in these times, of the pieces outside `covers`. They cover no piece.
Result<std::vector<Cover>> annexes_of(const SnapshotParts& parts,
                                      std::span<const Cover* const> covers, int64_t from_ns,
                                      int64_t to_ns);
RollupName annex_name_of(const SpanHeader& header);

// The same snapshot, for comparing: it reads only raw rows, or uses rollups whatever that costs.
Snapshot with_rollups(const Snapshot& snapshot, bool are_used);

}  // namespace weir::storage
