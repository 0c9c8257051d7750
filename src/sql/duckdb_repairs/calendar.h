// Mends DuckDB's functions of instants, where they go by the local clock and so lose or gain an
// hour as summer time begins or ends:
//
// - `date_trunc('hour', t)` gave both hours from 02:00 the start of the second, and `date_diff`
//   counted hours from there.
// - `a - b` counted local days, so that a day of 25 hours was '1 day', which is 86,400 seconds.
// - A negative length had its hours added before its days, and a day that ended in the repeated
//   hour ended in its first run. Months now come first, then days, then the rest, as in PostgreSQL.
//
// Those that take a zone also refuse an unclear one (time_text.h), even if it comes from a row.
#pragma once

#include <duckdb.hpp>
#include <span>

namespace weir {

// Adds to each instant its length, whose months and days are those of the session's zone.
void add_lengths(duckdb::ClientContext& context, std::span<duckdb::timestamp_t> instants,
                 std::span<const duckdb::interval_t> lengths);

void mend_calendar_functions(duckdb::ExtensionLoader& loader);

}  // namespace weir
