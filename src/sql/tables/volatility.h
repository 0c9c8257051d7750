// What may give another value in another statement, and so rules out keeping a plan or a search.
#pragma once

#include <duckdb.hpp>

namespace weir {

// DuckDB declares a few functions constant that read the clock or the statement. After this, a
// statement that reaches one, by whatever name or macro, has `always_require_rebind`.
void declare_volatility(duckdb::ExtensionLoader& loader);

// Whether the same row always gives the same value. False if unsure.
bool is_repeatable(const duckdb::Expression& expression);

}  // namespace weir
