#pragma once

#include <string>

namespace weir::pg {

// To DuckDB a bare `numeric` has three decimals.
inline constexpr const char* kBareNumeric = "DECIMAL(38, 10)";

// Gives `float`, `numeric`, `~`, LIKE and SIMILAR TO the meanings that they have in PostgreSQL,
// where DuckDB's would lose digits or rows. It uses the functions of sql/engine/patterns.h.
std::string translate_operators(const std::string& query);

}  // namespace weir::pg
