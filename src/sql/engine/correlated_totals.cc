#include "sql/engine/correlated_totals.h"

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;
using Type = LogicalOperatorType;

void default_to_zero(ExpressionPtr& expression, const column_binding_set_t& counts) {
  ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& each) { default_to_zero(each, counts); });
  const auto* column = dynamic_cast<const BoundColumnRefExpression*>(expression.get());
  if (column == nullptr || !counts.contains(column->binding)) return;
  const LogicalType type = column->return_type;
  auto either = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, type);
  either->children.push_back(std::move(expression));
  either->children.push_back(make_uniq<BoundConstantExpression>(Value::Numeric(type, 0)));
  expression = std::move(either);
}

// `counts` are the results that are 0 of nothing. DuckDB knows that only of `count`.
void mend(LogicalOperator& plan, column_binding_set_t& counts) {
  for (const auto& child : plan.children) mend(*child, counts);
  if (!counts.empty()) {
    LogicalOperatorVisitor::EnumerateExpressions(
        plan, [&](ExpressionPtr* each) { default_to_zero(*each, counts); });
  }
  // It has grouped the aggregate by the values referred to, and joins it with the list of those.
  if (plan.type != Type::LOGICAL_COMPARISON_JOIN ||
      plan.children[0]->type != Type::LOGICAL_DELIM_GET ||
      plan.children[1]->type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    return;
  }
  plan.Cast<LogicalComparisonJoin>().join_type = JoinType::LEFT;
  const auto& totals = plan.children[1]->Cast<LogicalAggregate>();
  for (size_t index = 0; index < totals.expressions.size(); ++index) {
    const std::string& name =
        totals.expressions[index]->Cast<BoundAggregateExpression>().function.name;
    if (name == "regr_count" || name == "approx_count_distinct" || name == "entropy") {
      counts.emplace(totals.aggregate_index, index);
    }
  }
}

}  // namespace

void add_correlated_totals(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) {
    column_binding_set_t counts;
    mend(*plan, counts);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
