// The series that a deletion covers without listing them, because its plant had forgotten them.
//
// Say that `meter,bay=2` began on Tuesday, and the plant was then restored from Monday's backup. A
// delete of `meter` lists only bay 1. Its pattern finds bay 2 among the series of the earlier eras.
// Those eras are complete, so all replicas find the same series, now and later.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// An era's deletions of one pattern.
struct ForgottenSeries {
  std::vector<const AppliedDeletion*> deletions;  // among `deletions_in(era)`
  std::vector<SeriesId> store_ids;  // sorted, not empty; some deletions may list some too
};

// Among the selected series, for the deletions of that era that reach into the selected times.
// `seam` has the series of a later era that ranks before it.
std::vector<ForgottenSeries> forgotten_series(const SnapshotParts& parts, size_t era,
                                              const Selection& selection,
                                              const IdMap* seam = nullptr);

}  // namespace weir::storage
