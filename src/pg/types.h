// PostgreSQL's names for Weir's SQL types.
#pragma once

#include <cstdint>
#include <span>

#include "sql/protocol/batch.h"

namespace weir::pg {

struct Type {
  SqlType type;
  int32_t oid;
  int32_t array_oid;
  int16_t size;  // -1 if it varies
  const char* name;
  const char* long_name;
  const char* duckdb_pattern;  // matches the names of the DuckDB types that are sent as this
};

// PostgreSQL counts from 2000, where Weir counts from 1970.
inline constexpr int32_t kEpochDays = 10'957;
inline constexpr int64_t kEpochMicros = kEpochDays * int64_t{86'400'000'000};

std::span<const Type> all_types();
const Type& type_for(SqlType type);
// Null if there is none.
const Type* type_with_oid(int32_t oid);
const Type* type_with_array_oid(int32_t oid);

}  // namespace weir::pg
