// Two ways in which DuckDB would change a number in a statement:
//
// - A quoted literal, or a parameter without a type, gets the type of what it meets. Beside an
//   integer it is rounded, so that `int_value * '0.001'` would be 0.
// - 123.45678901234567 is a DECIMAL, whose cast to DOUBLE rounds twice. A value pasted from an
//   answer would then not always equal itself.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/worker_protocol.h"

namespace weir {

// The same request, in which each parameter that would be rounded is a number.
WorkerRequest with_fractions_as_numbers(duckdb::ClientContext& context, WorkerRequest request);

// A statement that would round a text fails, and a decimal constant gives the nearest double.
void add_fraction_rules(duckdb::DBConfig& config);

}  // namespace weir
