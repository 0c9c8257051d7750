// Aggregates whose inputs are the cells of partial results (query/scan/scans.h).
#pragma once

#include <duckdb.hpp>
#include <optional>

namespace weir {

// Of counts. Unlike sum(), it gives a BIGINT, and zero for no rows.
duckdb::AggregateFunction count_of_counts();
duckdb::AggregateFunction sum_of_sums();
// Of sums and counts.
duckdb::AggregateFunction mean_of_sums();
// Of the three parts of a Spread. Nothing unless `name` is a variance or a standard deviation.
std::optional<duckdb::AggregateFunction> variance_of_spreads(const std::string& name);

// For plain rows. Like those above, and unlike DuckDB's, they fail if finite values overflow.
duckdb::AggregateFunction sum_of_doubles(const char* name);
duckdb::AggregateFunction mean_of_doubles(const char* name);

}  // namespace weir
