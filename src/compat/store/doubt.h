// How a break without a seam is read. Releases up to 0.3.0 stored those, and their answers must
// stay the same, so nothing here may change. Each row up to LineageBreak::doubted_through is looked
// up in the earlier history, and is not read if it seems to repeat that.
//
// Say both histories wrote 5 to a sample after their last shared boundary, and the earlier one then
// corrected it to 6. The new lineage's 5 is a repeat, and the sample stays 6. A 7 would be new.
#pragma once

#include "store/lineage/stretch.h"

namespace weir::storage {

// For the last era of `parts`, which `facts` began. Also sets how far that era is merely repeated.
// Reads no disk.
std::optional<Doubt> find_doubt(SnapshotParts& parts, const LineageBreak& facts);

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
