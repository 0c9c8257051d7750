// An aggregate without GROUP BY has a row even of nothing. In a subquery that refers to the rows
// around it, DuckDB leaves that row out if it guesses that all its columns would be NULL, and so
// gives NULL for the 7 in `LEFT JOIN LATERAL (SELECT 7, max(x) ...)`. Here the row is always made.
#pragma once

#include <duckdb.hpp>

namespace weir {

void add_correlated_totals(duckdb::DBConfig& config);

}  // namespace weir
