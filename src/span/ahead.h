// What is remembered of erased rows that were stamped far ahead of their writing.
//
// A reader can tell what retention may have erased from when it was written, since a sound clock
// stamps no sample much later than that. Forecasts and wrong clocks are the exception, so their
// times are noted as they go. Release 0.1.0 did not note them. A series of which it has erased rows
// gets an entry that is *untimed*, beside any other.
#pragma once

#include <vector>

#include "span/span.h"

namespace weir {

inline StampedAhead untimed(SeriesId series) { return {series, 1, 0}; }
inline bool is_untimed(const StampedAhead& entry) { return entry.from_ns > entry.to_ns; }

// Adds to `list`, which is in order of series, and has for each at most one entry of each kind.
void add_ahead(std::vector<StampedAhead>& list, const StampedAhead& entry);
// Notes those of the rows from `begin` to `end` whose times are after `after_ns`.
void add_ahead(std::vector<StampedAhead>& list, const Rows& rows, size_t begin, size_t end,
               int64_t after_ns);
// The same for a span's rows. Reads only the blocks that have such rows.
Status add_ahead(std::vector<StampedAhead>& list, const SpanPtr& span, int64_t after_ns);
// Adds what the span says of the rows that retention has taken out of it.
Status add_erased_ahead(std::vector<StampedAhead>& list, const Span& span);
// If release 0.1.0 has thinned the span, adds the series that it registers and has lost. A series
// is thinned oldest first, so these lists together have all that were.
Status add_untimed(std::vector<StampedAhead>& list, const SpanPtr& span);

}  // namespace weir
