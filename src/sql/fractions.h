// DuckDB gives a quoted literal, or a parameter without a type, the type of what it meets. Beside
// an integer it rounds, so that `int_value * '0.001'` would be 0.
#pragma once

#include <duckdb.hpp>

#include "sql/worker_protocol.h"

namespace weir {

// The same request, in which each parameter that would be rounded is a number.
WorkerRequest with_fractions_as_numbers(duckdb::ClientContext& context, WorkerRequest request);

// Makes a statement fail if it would round a text.
void refuse_rounded_texts(duckdb::DBConfig& config);

}  // namespace weir
