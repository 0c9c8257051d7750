// A plant's file may fill a hole among files that a retention rule has thinned. If that rule has
// since been taken out, nothing else would thin it, and it would bring back values whose
// corrections are erased. So it is thinned on its way in, of just those series that later files are
// known to have lost. Its rows are older than theirs, so they had expired too.
#pragma once

#include "store/disk/segment_folder.h"
#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

// Releases up to 0.2.0 wrote thinned files that do not show which series they have lost. A file
// that lies before one is `forbidden`, unless an operator has accepted the risk.
Status check_thinning_is_known(const History& history, const SpanIngester& ingester, Range range);

struct PastThinning {
  // The rules and ages by which the file that it replaces and later ones were thinned, as far as
  // their names tell.
  std::vector<std::pair<Retention, Duration>> named;
  // The later files that lack rows, oldest first. They also tell of rules that are not on record.
  std::vector<SpanPtr> later;

  // Empty unless `range` of the ingester's era is in or before a thinned file.
  static std::optional<PastThinning> after(const History& history, const SpanIngester& ingester,
                                           Range range);
  // Blocks. Takes over `whole`, and gives a draft without the rows that had been erased.
  Result<Draft> apply(SegmentFolder& folder, const Draft& whole) const;
};

}  // namespace weir::storage
