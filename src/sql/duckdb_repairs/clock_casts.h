// `time::time`. DuckDB has no cast from an instant to a time of day, so the instant is first cast
// to a timestamp, which shows the clock of the session's zone.
#pragma once

#include <duckdb.hpp>

namespace weir {

void register_clock_casts(duckdb::ExtensionLoader& loader);
void mend_clock_casts(duckdb::QueryNode& query);

}  // namespace weir
