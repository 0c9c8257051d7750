#pragma once

#include <duckdb.hpp>

namespace weir {

// DuckDB's allocator keeps what is freed for a second, in which a sort can free gigabytes. That
// counts against a worker's `memory_bytes`. So once much is in use, this one gives it back at once.
duckdb::unique_ptr<duckdb::Allocator> make_thrifty_allocator(uint64_t memory_bytes);

}  // namespace weir
