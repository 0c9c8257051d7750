#include "sql/pushdown/scan_views.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;

// Empty if the projection computes anything, or repeats a column.
vector<ColumnIndex> picked_columns(const LogicalProjection& projection, const LogicalGet& get) {
  vector<ColumnIndex> picked;
  for (const ExpressionPtr& expression : projection.expressions) {
    if (expression->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) return {};
    const auto& column = expression->Cast<BoundColumnRefExpression>();
    if (column.depth > 0 || column.binding.table_index != get.table_index) return {};
    const ColumnIndex& index = get.GetColumnIds()[column.binding.column_index];
    if (std::ranges::count(picked, index) > 0) return {};
    picked.push_back(index);
  }
  return picked;
}

// The scan takes the projection's place and its table index, so no expression above has to change.
void fold(unique_ptr<LogicalOperator>& plan) {
  if (plan->type != LogicalOperatorType::LOGICAL_PROJECTION ||
      scan_use_of(*plan->children[0]) == nullptr) {
    return;
  }
  const auto& projection = plan->Cast<LogicalProjection>();
  auto& get = plan->children[0]->Cast<LogicalGet>();
  vector<ColumnIndex> picked = picked_columns(projection, get);
  if (picked.empty()) return;
  get.SetColumnIds(std::move(picked));
  get.table_index = projection.table_index;
  auto scan = std::move(plan->children[0]);
  plan = std::move(scan);
}

// Others, such as UNION, rely on having a projection below them.
bool finds_columns_by_binding(const LogicalOperator& plan) {
  return plan.type == LogicalOperatorType::LOGICAL_FILTER ||
         plan.type == LogicalOperatorType::LOGICAL_PROJECTION ||
         plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN ||
         plan.type == LogicalOperatorType::LOGICAL_CROSS_PRODUCT;
}

}  // namespace

void fold_views_into_scans(LogicalOperator& plan) {
  for (auto& child : plan.children) {
    fold_views_into_scans(*child);
    if (finds_columns_by_binding(plan)) fold(child);
  }
}

}  // namespace weir
