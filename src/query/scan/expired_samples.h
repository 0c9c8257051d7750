#pragma once

#include "query/scan/fold.h"
#include "query/sensors/named_samples.h"
#include "store/read/expired_series.h"

namespace weir {

// As `expired_until_ns` of store/read/expired_series.h. In an overlaid snapshot, it is of all the
// names that the series has had since `named_since_ns`.
Result<std::optional<int64_t>> samples_expired_until_ns(const Snapshot& snapshot, SeriesId series,
                                                        Needed needed, int64_t named_since_ns);

// The time of the last selected sample, of one series, whose mark in force may have expired. That
// is one with no row of `mark` at its own time, nor any between `expired_ns` and that.
Result<std::optional<int64_t>> last_unmarked_ns(const Snapshot& snapshot, const Selection& samples,
                                                SeriesId mark, int64_t expired_ns,
                                                PageBuilder& out);

// The times of all such samples, as stretches in order. `mark` has no row before `first_mark_ns`,
// and the samples before that are not looked at.
Result<std::vector<TimeBounds>> samples_in_doubt(const Snapshot& snapshot, Selection samples,
                                                 SeriesId mark, int64_t first_mark_ns,
                                                 PageBuilder& out);

// Whether no mark that was in force from the sample of `one` to its end can have expired.
Result<bool> has_all_marks(const Snapshot& snapshot, const Selection& one, SeriesId mark,
                           int64_t first_mark_ns, PageBuilder& out);

// Answers ScanRequest::asks_expiry.
Status send_expiry(const Snapshot& snapshot, const Selection& selection, Needed needed,
                   PageSink& sink);

}  // namespace weir
