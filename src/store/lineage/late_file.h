// A plant's file may fill a hole among files that a retention rule has thinned. If that rule has
// since been taken out, nothing else would thin it, and it would bring back values whose
// corrections are erased. So it is thinned on its way in, of just those series that later files are
// known to have lost.
#pragma once

#include "store/disk/segment_folder.h"
#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

struct PastThinning {
  // The rules and ages by which later files were thinned, as far as their names tell.
  std::vector<std::pair<Retention, Duration>> named;
  // Compaction and copying drop that from a name. One of these has thinned the file that begins at
  // the log time `reached`, which was then as old as that one's shortest rule.
  std::vector<Retention> candidates;
  Duration reached{};

  // For a file that ends at this log time.
  bool has_erased(const SeriesView& name, Duration written) const;
  // Empty unless a thinned file follows `range` of the ingester's era.
  static std::optional<PastThinning> after(const History& history, const SpanIngester& ingester,
                                           Range range);
  // Blocks. Takes over `whole`, and gives a draft without the rows that those rules had erased.
  Result<Draft> apply(SegmentFolder& folder, const Draft& whole) const;
};

}  // namespace weir::storage
