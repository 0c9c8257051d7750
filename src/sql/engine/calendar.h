// Mends DuckDB's functions of instants, where they go by the local clock and so lose or gain an
// hour as summer time begins or ends:
//
// - `date_trunc('hour', t)` gave both hours from 02:00 the start of the second, and `date_diff`
//   counted hours from there.
// - `a - b` counted local days, so that a day of 25 hours was '1 day', which is 86,400 seconds.
//
// Those that take a zone also refuse an unclear one (time_text.h), even if it comes from a row.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_calendar_functions(duckdb::ExtensionLoader& loader);

}  // namespace weir
