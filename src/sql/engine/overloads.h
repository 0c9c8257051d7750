#pragma once

#include <duckdb.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

namespace weir {

// One of DuckDB's own functions, to be changed before any statement runs. Throws if there is none.
inline duckdb::ScalarFunction& overload_of(duckdb::ExtensionLoader& loader, const char* name,
                                           const duckdb::vector<duckdb::LogicalType>& arguments) {
  for (duckdb::ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
    if (overload.arguments == arguments) return overload;
  }
  throw duckdb::CatalogException("%s has no such overload", name);
}

}  // namespace weir
