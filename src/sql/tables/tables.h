// Weir's tables as DuckDB table functions (docs/use/sql.md).
#pragma once

#include <duckdb.hpp>

#include "sql/tables/filters.h"

namespace weir {

// Those with a row for each series, or for each series and time.
void register_scan_tables(duckdb::ExtensionLoader& loader);
// Those about whole sources.
void register_info_tables(duckdb::ExtensionLoader& loader);
// The views and macros over them.
extern const char* const kTableViewsSql;

// What every bound use of a table has.
struct TableUse : duckdb::TableFunctionData {
  explicit TableUse(Filters start) : filters(std::move(start)) {}

  Filters filters;
};

// Marks `function` as Weir's, and has it take filters into its bind data, which is a TableUse.
void adopt(duckdb::TableFunction& function);
bool is_weir_table(const duckdb::TableFunction& function);

}  // namespace weir
