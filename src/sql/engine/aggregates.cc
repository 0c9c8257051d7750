#include "sql/engine/aggregates.h"

#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/pushdown/partial_aggregates.h"

namespace weir {
namespace {

using namespace duckdb;

vector<AggregateFunction>& overloads_of(DatabaseInstance& database, const char* name) {
  const auto transaction = CatalogTransaction::GetSystemTransaction(database);
  return Catalog::GetSystemCatalog(database)
      .GetSchema(transaction, DEFAULT_SCHEMA)
      .GetEntry(transaction, CatalogType::AGGREGATE_FUNCTION_ENTRY, name)
      ->Cast<AggregateFunctionCatalogEntry>()
      .functions.functions;
}

void replace(DatabaseInstance& database, const AggregateFunction& mended) {
  for (AggregateFunction& overload : overloads_of(database, mended.name.c_str())) {
    if (overload.arguments == mended.arguments) overload = mended;
  }
}

}  // namespace

void mend_aggregates(DatabaseInstance& database) {
  replace(database, sum_of_doubles("sum"));
  replace(database, mean_of_doubles("avg"));
  replace(database, mean_of_doubles("mean"));

  // Without an overload of their own, decimals are taken as doubles.
  for (const char* name : {"quantile_cont", "mad"}) {
    std::erase_if(overloads_of(database, name), [](const AggregateFunction& overload) {
      const LogicalTypeId type = overload.arguments[0].id();
      return type == LogicalTypeId::DECIMAL || type == LogicalTypeId::FLOAT;
    });
  }
  AggregateFunction& median = overloads_of(database, "median").front();
  static const bind_aggregate_function_t kBindMedian = median.bind;
  median.bind = [](ClientContext& context, AggregateFunction& function,
                   vector<unique_ptr<Expression>>& arguments) {
    if (arguments[0]->return_type.id() == LogicalTypeId::DECIMAL) {
      arguments[0] =
          BoundCastExpression::AddCastToType(context, std::move(arguments[0]), LogicalType::DOUBLE);
    }
    return kBindMedian(context, function, arguments);
  };
}

}  // namespace weir
