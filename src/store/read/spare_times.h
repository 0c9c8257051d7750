// Chooses the spare rows (rollup/spare_rows.h) of a file that is being thinned.
#pragma once

#include "store/read/cover.h"

namespace weir::storage {

// Blocks. `annex` has the rollup that a file is to get, with its era and times, of these series.
// Gives the times in which `fold_rows` will need their rows, by all that `snapshot` has besides.
// `not_found` if the snapshot lacks that file.
Result<SpareTimes> times_that_need_rows(const Snapshot& snapshot, Cover annex,
                                        std::span<const SeriesId> series);

}  // namespace weir::storage
