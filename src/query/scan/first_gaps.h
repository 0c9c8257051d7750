// Reads the samples that tell a series' polling period (store/rollup/polling_period.h) at the start
// of a time range.
#pragma once

#include <absl/functional/function_ref.h>

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

// The hold of a series' first samples, given the times of one or more of them. Later ones are read
// as needed, up to `horizon_ns`.
Result<int64_t> first_hold_ns(const Snapshot& snapshot, SeriesId series,
                              std::span<const int64_t> times_ns, int64_t horizon_ns);

// `last` has each series' last row before some time. For those that are `wanted`, this adds the
// rows of the PollingPeriod::kGaps gaps before it. The result is in order of series and time.
Result<Rows> with_last_gaps(const Snapshot& snapshot, const Rows& last,
                            absl::FunctionRef<bool(SeriesId)> wanted, PageBuilder& out);

}  // namespace weir
