// Where DuckDB puts what a sort, a join or a window cannot keep in memory.
//
// The files have no names on the disk. So they end with the worker, however it ends, and this is no
// way to any other file.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/worker_protocol.h"

namespace weir {

// Before the database is made.
void configure_spilling(duckdb::DBConfig& config, const WorkerSetup& setup);

}  // namespace weir
