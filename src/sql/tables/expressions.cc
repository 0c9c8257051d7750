#include "sql/tables/expressions.h"

#include <duckdb/execution/expression_executor.hpp>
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

std::set<size_t> columns_in(const Expression& expression) {
  std::set<size_t> columns;
  if (const auto column = column_of(expression)) columns.insert(*column);
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { columns.merge(columns_in(child)); });
  return columns;
}

}  // namespace weir
