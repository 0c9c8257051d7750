// The mean and the median of lengths of time. DuckDB's mean adds the remainder of the division to
// the quotient, and its median of an even number is the shorter of the middle two.
#pragma once

#include <duckdb.hpp>

namespace weir {

duckdb::AggregateFunction mean_of_intervals(const char* name);
duckdb::AggregateFunction median_of_intervals();

}  // namespace weir
