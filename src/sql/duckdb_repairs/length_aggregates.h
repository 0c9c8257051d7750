// The mean and the median of lengths of time. DuckDB's mean adds the remainder of the division to
// the quotient, and its median of an even number is the shorter of the middle two.
#pragma once

#include <duckdb.hpp>

namespace weir {

duckdb::AggregateFunction mean_of_intervals(const char* name);
// Makes `function` the mean of the middle two, which it has DuckDB's `quantile_disc` of a list
// find.
duckdb::unique_ptr<duckdb::FunctionData> bind_median_of_intervals(
    duckdb::ClientContext& context, duckdb::AggregateFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments,
    const duckdb::AggregateFunction& quantiles);

}  // namespace weir
