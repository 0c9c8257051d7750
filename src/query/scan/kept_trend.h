// Feeds a trend from the rollups that a retention rule has kept (store/read/kept_rollups.h).
#pragma once

#include "store/read/series_fold.h"

namespace weir {

// `period` has one series. The trend gets all that it would get from `fold_series`, or an answer is
// `refused`. Of a summary before the period it gets only the last sample, as a run.
Status fold_kept_trend(const Snapshot& snapshot, const Selection& period, int64_t horizon_ns,
                       SeriesFold& trend);

}  // namespace weir
