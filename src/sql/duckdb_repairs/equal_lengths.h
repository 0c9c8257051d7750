// To DuckDB, '1 month' equals '30 days', and '1 day' equals '24 hours'. So it takes two expressions
// that differ only in such constants for one, and gives both the same value.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/worker_protocol.h"

namespace weir {

void keep_equal_lengths_apart(duckdb::DBConfig& config);
// Parameters of that type are merged as they are bound, so this refuses two such.
void check_equal_lengths(duckdb::ClientContext& context, const WorkerRequest& request);

}  // namespace weir
