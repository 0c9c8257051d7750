// Times, zones and intervals in a statement that DuckDB would misread (time_text.h) or round.
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

// Of a text that is about to be cast.
Status check_time_text(const std::string& text, const duckdb::LogicalType& type);
Status check_time_literals(const duckdb::Expression& expression);
void add_time_literal_checks(duckdb::DBConfig& config);

// In `values_at(TIMESTAMPTZ '... 00:30:00.040000500Z')`, the cast would drop the nanoseconds before
// the function saw them. This removes such casts from the arguments of Weir's functions.
void keep_nanoseconds(duckdb::QueryNode& query);

}  // namespace weir
