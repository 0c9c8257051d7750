// What is remembered of erased rows that were stamped far ahead of their writing.
//
// A reader can tell what retention may have erased from when it was written, since a sound clock
// stamps no sample much later than that. Forecasts and wrong clocks are the exception, so their
// times are noted as they go.
#pragma once

#include <vector>

#include "span/span.h"

namespace weir {

// Adds to `list`, which has one entry for each series, in order.
void add_ahead(std::vector<StampedAhead>& list, const StampedAhead& entry);
// Notes those of the rows from `begin` to `end` whose times are after `after_ns`.
void add_ahead(std::vector<StampedAhead>& list, const Rows& rows, size_t begin, size_t end,
               int64_t after_ns);
// The same for a span's rows. Reads only the blocks that have such rows.
Status add_ahead(std::vector<StampedAhead>& list, const SpanPtr& span, int64_t after_ns);
// Adds what the span says of the rows that retention has taken out of it.
Status add_erased_ahead(std::vector<StampedAhead>& list, const Span& span);

}  // namespace weir
