// Mends DuckDB's aggregates. A sum or mean of finite doubles fails rather than give an infinity,
// and a median of decimals keeps the digits that lie between two of them. A correlation or a
// regression that is undefined is NULL; DuckDB's NaN would pass any test for a large one.
#pragma once

#include <duckdb.hpp>

namespace weir {

// DuckDB's own, to be changed before any statement runs.
duckdb::vector<duckdb::AggregateFunction>& overloads_of(duckdb::DatabaseInstance& database,
                                                        const char* name);

// Keeps an overload's way of binding, for the one that takes its place.
struct OwnBind final : duckdb::AggregateFunctionInfo {
  explicit OwnBind(duckdb::bind_aggregate_function_t own) : bind(own) {}
  duckdb::bind_aggregate_function_t bind;
};

void mend_aggregates(duckdb::DatabaseInstance& database);
// DuckDB negates the fraction of a percentile in descending order, which does nothing to zero.
void mend_percentiles(duckdb::QueryNode& query);

}  // namespace weir
