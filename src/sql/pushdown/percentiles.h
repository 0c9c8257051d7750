// Exact percentiles of doubles, with DuckDB's results. Its own copy all threads' values into one
// array, and select among them on one thread, which takes longer than the scan does.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Has each call of a percentile keep its fractions, which DuckDB's binding hides.
void note_percentiles(duckdb::DatabaseInstance& database);
void speed_up_percentiles(duckdb::LogicalOperator& aggregate);

}  // namespace weir
