#include "sql/tables/time_literals.h"

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <optional>

#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;

std::optional<std::string> constant_text(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return {};
  const Value& value = expression.Cast<BoundConstantExpression>().value;
  if (value.IsNull() || value.type().id() != LogicalTypeId::VARCHAR) return {};
  return value.ToString();
}

Status check_cast(const BoundCastExpression& cast) {
  const std::optional<std::string> text = constant_text(*cast.child);
  return text && !cast.try_cast ? check_time_text(*text, cast.return_type) : ok();
}

// AT TIME ZONE is a call of this function.
Status check_call(const BoundFunctionExpression& call) {
  if (call.function.name != "timezone" || call.children.size() != 2) return ok();
  const std::optional<std::string> zone = constant_text(*call.children[0]);
  return zone ? check_zone_name(*zone) : ok();
}

void check_plan(LogicalOperator& plan) {
  LogicalOperatorVisitor::EnumerateExpressions(plan, [](unique_ptr<Expression>* expression) {
    const Status clear = check_time_literals(**expression);
    if (!clear.ok()) throw BinderException("%s", message_of(clear));
  });
  for (const auto& child : plan.children) check_plan(*child);
}

}  // namespace

Status check_time_text(const std::string& text, const LogicalType& type) {
  switch (type.id()) {
    case LogicalTypeId::INTERVAL:
      return check_length_text(text);
    case LogicalTypeId::DATE:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::TIMESTAMP_TZ:
      return check_time_literal(text);
    default:
      return ok();
  }
}

Status check_time_literals(const Expression& expression) {
  Status clear;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    clear = check_cast(expression.Cast<BoundCastExpression>());
  } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    clear = check_call(expression.Cast<BoundFunctionExpression>());
  }
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { clear.Update(check_time_literals(child)); });
  return clear;
}

void add_time_literal_checks(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) { check_plan(*plan); };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
