// Times, zones and intervals in a statement that DuckDB would misread (time_text.h).
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

// Of a text that is about to be cast.
Status check_time_text(const std::string& text, const duckdb::LogicalType& type);
Status check_time_literals(const duckdb::Expression& expression);
void add_time_literal_checks(duckdb::DBConfig& config);

}  // namespace weir
