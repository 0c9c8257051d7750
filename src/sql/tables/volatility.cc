#include "sql/tables/volatility.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace weir {

using namespace duckdb;

void declare_volatility(ExtensionLoader& loader) {
  for (const char* name : {"age", "current_localtime", "current_localtimestamp"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      if (overload.arguments.size() < 2) {
        overload.stability = FunctionStability::CONSISTENT_WITHIN_QUERY;
      }
    }
  }
  // A kept plan runs without its statement's text.
  for (ScalarFunction& overload : loader.GetFunction("current_query").functions.functions) {
    overload.bind_extended = [](ScalarFunctionBindInput& input, ScalarFunction&,
                                vector<unique_ptr<Expression>>&) -> unique_ptr<FunctionData> {
      input.binder.SetAlwaysRequireRebind();
      return nullptr;
    };
  }
}

// DuckDB's own check does not look into the body of a lambda.
bool is_repeatable(const Expression& expression) {
  bool repeatable = expression.IsConsistent() &&
                    (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION ||
                     expression.Cast<BoundFunctionExpression>().function.bind_lambda == nullptr);
  ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    repeatable = repeatable && is_repeatable(child);
  });
  return repeatable;
}

}  // namespace weir
