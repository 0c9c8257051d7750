// PostgreSQL's binary format for values, in both directions.
#pragma once

#include <optional>
#include <string>

#include "sql/protocol/session.h"

namespace weir::pg {

// The value must not be null.
void append_binary(std::string& out, const ColumnInfo& info, const Column& column, size_t row);

// A parameter of type `oid` (0 if not stated), as a client sent it. An array becomes the text of a
// list, which the statement casts.
Result<Parameter> read_parameter(int32_t oid, bool binary, std::optional<std::string> bytes);

}  // namespace weir::pg
