#include "sql/tables/expressions.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

namespace weir {
namespace {

using namespace duckdb;

bool point_at_table(ExpressionPtr& expression, const LogicalGet& get) {
  if (expression->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
    const auto& column = expression->Cast<BoundColumnRefExpression>();
    if (column.depth > 0 || column.binding.table_index != get.table_index) return false;
    const idx_t index = get.GetColumnIds()[column.binding.column_index].GetPrimaryIndex();
    if (index >= get.names.size()) return false;
    expression = make_uniq<BoundReferenceExpression>(get.names[index], column.return_type, index);
    return true;
  }
  bool all = true;
  ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& child) { all = point_at_table(child, get) && all; });
  return all;
}

}  // namespace

ExpressionPtr over_table(const Expression& expression, const LogicalGet& get) {
  if (expression.IsVolatile() || expression.HasParameter()) return nullptr;
  ExpressionPtr copy = expression.Copy();
  return point_at_table(copy, get) ? std::move(copy) : nullptr;
}

std::optional<size_t> column_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_REF) return {};
  return expression.Cast<BoundReferenceExpression>().index;
}

const Value* constant_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return nullptr;
  const Value& value = expression.Cast<BoundConstantExpression>().value;
  return value.IsNull() ? nullptr : &value;
}

std::optional<Value> value_of(ClientContext& context, const Expression& expression) {
  if (const Value* constant = constant_of(expression)) return *constant;
  Value value;
  const bool known = expression.IsFoldable() && !expression.HasParameter() &&
                     ExpressionExecutor::TryEvaluateScalar(context, expression, value);
  return known && !value.IsNull() ? std::optional(value) : std::nullopt;
}

const BoundFunctionExpression* call_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return nullptr;
  return &expression.Cast<BoundFunctionExpression>();
}

const Expression* operand_of_cast(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  return expression.Cast<BoundCastExpression>().child.get();
}

std::set<size_t> columns_in(const Expression& expression) {
  std::set<size_t> columns;
  if (const auto column = column_of(expression)) columns.insert(*column);
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { columns.merge(columns_in(child)); });
  return columns;
}

void visit_operands(const Expression& expression, const ExpressionVisitor& visit) {
  ExpressionIterator::EnumerateChildren(expression, visit);
  const BoundFunctionExpression* call = call_of(expression);
  const auto* lambda =
      call != nullptr ? dynamic_cast<const ListLambdaBindData*>(call->bind_info.get()) : nullptr;
  if (lambda != nullptr && lambda->lambda_expr) visit(*lambda->lambda_expr);
}

void visit_all(LogicalOperator& plan, const std::function<void(Expression&)>& visit) {
  // The plan is the caller's to change.
  const ExpressionVisitor descend = [&](const Expression& expression) {
    visit_operands(expression, descend);
    visit(const_cast<Expression&>(expression));
  };
  visit_expressions(plan, descend);
}

void visit_expressions(LogicalOperator& plan, const ExpressionVisitor& visit) {
  for (const auto& child : plan.children) visit_expressions(*child, visit);
  LogicalOperatorVisitor::EnumerateExpressions(plan, [&](ExpressionPtr* each) { visit(**each); });
}

}  // namespace weir
