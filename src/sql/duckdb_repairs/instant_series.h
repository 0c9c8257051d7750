// `generate_series` and `range` of instants, as tables and as lists. Each instant is the one before
// plus the step, as calendar.h adds it; DuckDB's own would use the addition that is mended there.
// Tables of timestamps too: once one row's series is empty, DuckDB's own are for all later rows.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_instant_series(duckdb::ExtensionLoader& loader);

}  // namespace weir
