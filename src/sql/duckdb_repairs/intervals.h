// Mends DuckDB's lengths of time.
//
// - It compares months, days and microseconds in turn, and so takes '1 day -4 hours' for longer
//   than '23 hours'. Whatever orders lengths now sees them with one sign in all three. A few
//   functions that pick among lengths refuse one whose signs differ.
// - `INTERVAL (n) HOUR` and its kin would drop a fraction of n, which is now refused.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_intervals(duckdb::ExtensionLoader& loader);

}  // namespace weir
