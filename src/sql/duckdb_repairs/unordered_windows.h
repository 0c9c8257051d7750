// A window without an order follows its rows as they come. DuckDB runs one that must keep its rows
// after the sort of any other window in the same select list, and so in that one's order.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Has the windows without an order run before those that sort.
void run_unordered_windows_first(duckdb::DBConfig& config);

}  // namespace weir
