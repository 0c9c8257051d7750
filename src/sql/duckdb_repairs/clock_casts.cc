#include "sql/duckdb_repairs/clock_casts.h"

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/tables/expressions.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr const char* kWithoutZone = "without_zone";

// A literal or a parameter takes its type from the cast, and so must stay right under it.
bool may_be_instant(const ParsedExpression& operand) {
  switch (operand.GetExpressionClass()) {
    case ExpressionClass::CONSTANT:
    case ExpressionClass::PARAMETER:
      return false;
    case ExpressionClass::CAST:
      return operand.Cast<CastExpression>().cast_type == LogicalType::TIMESTAMP_TZ;
    case ExpressionClass::FUNCTION:
      return operand.Cast<FunctionExpression>().function_name != kWithoutZone;
    default:
      return true;
  }
}

bool needs_mending(const ParsedExpression& expression) {
  const auto* cast = dynamic_cast<const CastExpression*>(&expression);
  return cast != nullptr && cast->cast_type == LogicalType::TIME && may_be_instant(*cast->child);
}

void mend_cast(unique_ptr<ParsedExpression>& expression) {
  if (!needs_mending(*expression)) return;
  unique_ptr<ParsedExpression>& operand = expression->Cast<CastExpression>().child;
  vector<unique_ptr<ParsedExpression>> arguments;
  arguments.push_back(std::move(operand));
  auto call = make_uniq<FunctionExpression>(kWithoutZone, std::move(arguments));
  call->is_operator = true;  // so that `expand_series` looks inside
  operand = std::move(call);
}

ExpressionPtr bind_without_zone(FunctionBindExpressionInput& input) {
  ExpressionPtr given = std::move(input.children[0]);
  if (given->return_type != LogicalType::TIMESTAMP_TZ) return given;
  return BoundCastExpression::AddCastToType(input.context, std::move(given),
                                            LogicalType::TIMESTAMP);
}

}  // namespace

void register_clock_casts(ExtensionLoader& loader) {
  ScalarFunction function(kWithoutZone, {LogicalType::ANY}, LogicalType::TIMESTAMP, nullptr);
  function.bind_expression = bind_without_zone;
  function.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(function));
}

void mend_clock_casts(QueryNode& query) {
  keep_names(query, needs_mending);
  visit_parsed_expressions(query, mend_cast);
}

}  // namespace weir
