// `epoch_ms(n)` and its kin give the clock of UTC as a TIMESTAMP, whose type does not say so. In a
// session with a zone, a cast to TIMESTAMPTZ would take that for a local time.
//
// Such a clock is loose unless `AT TIME ZONE` stands around it. Nothing here follows where it goes:
// a statement that has a loose clock anywhere may not cast any column of timestamps, dates or texts
// to TIMESTAMPTZ. No statement may cast an expression that has one in it.
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

// They are counted as they are bound, since a plan lacks the arguments of its table functions.
void count_utc_clocks(duckdb::ExtensionLoader& loader);

// Of an expression that reads no rows.
Status check_utc_clocks(duckdb::ClientContext& context, const duckdb::Expression& expression);
// Of the whole statement.
Status check_utc_clocks(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace weir
