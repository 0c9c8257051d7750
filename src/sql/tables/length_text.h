// Reads a length of time as PostgreSQL does. DuckDB takes the same texts, but misreads some:
//
// - It keeps six decimals of a unit, and drops the hours in a fraction of a month.
// - The minus of a clock, as in '2 hours -00:30', negates the hours before it too.
// - It ignores all that follows a clock, as in '01:30:00 ago'.
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

Result<duckdb::interval_t> read_length_text(const std::string& text);

}  // namespace weir
