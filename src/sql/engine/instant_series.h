// `generate_series` and `range` of instants, as tables and as lists. Each instant is the one before
// plus the step, as calendar.h adds it; DuckDB's own would use the addition that is mended there.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_instant_series(duckdb::ExtensionLoader& loader);

}  // namespace weir
