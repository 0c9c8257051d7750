// Refuses a statement in which DuckDB would misread a time, a zone or an interval (time_text.h).
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

Status check_time_literals(const duckdb::Expression& expression);
void add_time_literal_checks(duckdb::DBConfig& config);

}  // namespace weir
