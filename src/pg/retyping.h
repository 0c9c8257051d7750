// A statement's columns are described with examples for its parameters. But DuckDB takes most
// functions of NULL for an integer, so a parameter that is NULL can give a column another type.
#pragma once

#include <optional>
#include <span>

#include "sql/protocol/worker_protocol.h"

namespace weir::pg {

inline constexpr const char* kTypesVary =
    "the result's types depend on the parameters' values; cast each parameter";

// A query that gives the rows of `query` in the `promised` types, and fails if a value could
// change. Nothing if no parameter is NULL.
std::optional<std::string> retyped(const std::string& query, std::span<const Parameter> parameters,
                                   std::span<const ColumnInfo> given,
                                   std::span<const ColumnInfo> promised);

}  // namespace weir::pg
