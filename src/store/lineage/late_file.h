// A plant's file may fill a hole among files that a retention rule has thinned. If that rule has
// since been taken out, nothing else would thin it, and it would bring back values whose
// corrections are erased. So it is thinned on its way in.
#pragma once

#include "store/disk/segment_folder.h"
#include "store/lineage/history.h"

namespace weir::storage {

struct PastThinning {
  // The last thinned file begins at this log time. It was as old as the shortest rule then, which
  // tells how old each earlier file was at least.
  Duration reached{};
  std::vector<RetentionSetting> settings;  // that have been in force, and have rules

  // Empty unless a thinned file follows `range` of the ingester's era.
  static std::optional<PastThinning> after(const History& history, const SpanIngester& ingester,
                                           Range range);
  // Blocks. Takes over `whole`, and gives a draft without the rows that those rules had erased.
  Result<Draft> apply(SegmentFolder& folder, const Draft& whole) const;
};

}  // namespace weir::storage
