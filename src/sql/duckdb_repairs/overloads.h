#pragma once

#include <duckdb.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

namespace weir {

// One of DuckDB's own functions, to be changed before any statement runs. Throws if there is none.
inline duckdb::ScalarFunction& overload_of(duckdb::ExtensionLoader& loader, const char* name,
                                           const duckdb::vector<duckdb::LogicalType>& arguments) {
  for (duckdb::ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
    if (overload.arguments == arguments) return overload;
  }
  throw duckdb::CatalogException("%s has no such overload", name);
}

// To use a CTE twice, DuckDB may copy its plan, and then looks each function up again by its name.
// One that is changed after binding would be lost. With this, the CTE is run once instead.
template <class Function>
void forbid_copies(Function& function) {
  function.serialize = [](duckdb::Serializer&, duckdb::optional_ptr<duckdb::FunctionData>,
                          const Function& own) {
    throw duckdb::NotImplementedException("%s cannot be copied", own.name);
  };
}

// A call of a function that is in no catalog.
inline duckdb::unique_ptr<duckdb::Expression> call_unlisted(
    duckdb::ScalarFunction function, duckdb::unique_ptr<duckdb::Expression> argument) {
  forbid_copies(function);
  const duckdb::LogicalType type = function.return_type;
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> arguments;
  arguments.push_back(std::move(argument));
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(function),
                                                            std::move(arguments), nullptr);
}

}  // namespace weir
