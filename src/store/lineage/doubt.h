// The doubted stretch: where a new lineage parted from an earlier one, as closely as their hashes
// can tell (LineageBreak::doubted_through). Some of its rows repeat what the earlier history has.
// Reading those again would undo that history's later corrections, so each row is looked up there.
//
// Say both histories wrote 5 to a sample after their last shared boundary, and the earlier one then
// corrected it to 6. The new lineage's 5 is a repeat, and the sample stays 6. A 7 would be new.
#pragma once

#include <set>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

struct Doubt {
  size_t era = 0;
  Position repeated;    // the last shared boundary, as a plant position
  Position parted;      // the same, as an earlier era shows it
  Position era_begins;  // a shown position
  uint64_t offset = 0;  // from the era's plant positions to shown ones
  Stretch stretch;      // all but `resolve`
  // Whether only the first seconds after the parting are doubted. Earlier releases judged the whole
  // stretch, and their breaks must go on giving the answers that they gave.
  bool ends_soon = false;
  // If set: whether a retention rule has expired this series at `parted`, and so in the stretch.
  std::function<bool(SeriesId)> expired;
};

// For the last era of `parts`, which `facts` began. Also sets how far that era is merely repeated.
// Reads no disk.
std::optional<Doubt> find_doubt(SnapshotParts& parts, const LineageBreak& facts);

// The first piece that the stretch is compared with, if there is one.
const Piece* first_piece_since(const SnapshotParts& parts, const Doubt& doubt);

// Judges the rows of one span of the stretch. Blocks on the disk.
class StretchJudge {
 public:
  // `parts` has the span, and is as `find_doubt` left it. The era is read up to `limit`.
  static Result<StretchJudge> make(const SnapshotParts& parts, const Doubt& doubt,
                                   const Stored& span, Position limit, Progress progress);

  // The rising indexes of the `rows` that are not to be read. They have the era's own ids and
  // positions.
  Result<std::vector<size_t>> overruled(const Rows& rows) const;

 private:
  StretchJudge() = default;
  bool is_erased(const Deletion& deletion, Position position) const;

  Doubt doubt_;
  Position limit_;
  Position tick_end_;  // later rows are new, whatever their values
  // The earlier eras from the parting on, and the stretch itself with all its rows.
  std::shared_ptr<const SnapshotParts> since_;
  std::vector<Range> earlier_stretches_;
  std::set<SeriesName> erased_;  // by a rule, from the earlier eras since the parting
  Progress progress_;
};

}  // namespace weir::storage
