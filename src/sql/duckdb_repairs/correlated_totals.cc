#include "sql/duckdb_repairs/correlated_totals.h"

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
// The results that are not NULL of nothing. DuckDB knows that only of `count`.
using Defaults = column_binding_map_t<int64_t>;

void fill_in(ExpressionPtr& expression, const Defaults& defaults) {
  ExpressionIterator::EnumerateChildren(*expression,
                                        [&](ExpressionPtr& each) { fill_in(each, defaults); });
  const auto* column = dynamic_cast<const BoundColumnRefExpression*>(expression.get());
  if (column == nullptr || !defaults.contains(column->binding)) return;
  const LogicalType type = column->return_type;
  const ColumnBinding binding = column->binding;
  auto either = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, type);
  either->children.push_back(std::move(expression));
  either->children.push_back(
      make_uniq<BoundConstantExpression>(Value::Numeric(type, defaults.at(binding))));
  expression = std::move(either);
}

void mend(LogicalOperator& plan, Defaults& defaults) {
  for (const auto& child : plan.children) mend(*child, defaults);
  if (!defaults.empty()) {
    LogicalOperatorVisitor::EnumerateExpressions(
        plan, [&](ExpressionPtr* each) { fill_in(*each, defaults); });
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
      defaults[{totals.aggregate_index, index}] = 0;
    }
  }
  // `grouping` has a bit for each of its columns, none of which that row is grouped by.
  for (size_t index = 0; index < totals.grouping_functions.size(); ++index) {
    const size_t bits = totals.grouping_functions[index].size();
    defaults[{totals.groupings_index, index}] = static_cast<int64_t>((uint64_t{1} << bits) - 1);
  }
}

}  // namespace

void add_correlated_totals(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) {
    Defaults defaults;
    mend(*plan, defaults);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
