#include "sql/duckdb_repairs/unordered_windows.h"

#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

bool sorts(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<BoundWindowExpression>();
  return !call.partitions.empty() || !call.orders.empty();
}

void split(LogicalOperator& step, Binder& binder, LogicalOperator& root) {
  for (const auto& child : step.children) split(*child, binder, root);
  if (step.type != LogicalOperatorType::LOGICAL_WINDOW ||
      std::ranges::none_of(step.expressions, sorts) ||
      std::ranges::all_of(step.expressions, sorts)) {
    return;
  }
  auto& later = step.Cast<LogicalWindow>();
  auto first = make_uniq<LogicalWindow>(binder.GenerateTableIndex());
  // A new index for both, so that no column is renamed twice.
  const idx_t old_index = std::exchange(later.window_index, binder.GenerateTableIndex());
  ColumnBindingReplacer replacer;
  for (idx_t place = 0; ExpressionPtr & call : std::exchange(later.expressions, {})) {
    LogicalWindow& window = sorts(call) ? later : *first;
    replacer.replacement_bindings.emplace_back(
        ColumnBinding(old_index, place++),
        ColumnBinding(window.window_index, window.expressions.size()));
    window.expressions.push_back(std::move(call));
  }
  first->AddChild(std::move(later.children[0]));
  later.children[0] = std::move(first);
  replacer.VisitOperator(root);
}

}  // namespace

void run_unordered_windows_first(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    split(*plan, input.optimizer.binder, *plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
