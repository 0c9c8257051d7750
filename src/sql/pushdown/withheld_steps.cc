#include "sql/pushdown/withheld_steps.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <ranges>
#include <utility>

namespace weir::withheld {
namespace {

using namespace duckdb;
using ExpressionPtr = unique_ptr<Expression>;
using Plan = unique_ptr<LogicalOperator>;
using Type = LogicalOperatorType;

bool drops_nulls(const Expression& test) {
  const auto* several = dynamic_cast<const BoundConjunctionExpression*>(&test);
  if (several == nullptr) return test.GetExpressionType() == ExpressionType::OPERATOR_IS_NOT_NULL;
  return std::ranges::all_of(several->children, [](const auto& one) { return drops_nulls(*one); });
}

}  // namespace

vector<ExpressionPtr>& arguments_of(Expression& call) {
  if (call.GetExpressionClass() == ExpressionClass::BOUND_WINDOW)
    return call.Cast<BoundWindowExpression>().children;
  return call.Cast<BoundAggregateExpression>().children;
}

std::vector<const Expression*> inputs_that_hide_nulls(Expression& call) {
  const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
  const auto* plain = dynamic_cast<const BoundAggregateExpression*>(&call);
  const AggregateFunction* function = plain != nullptr ? &plain->function : window->aggregate.get();
  const auto is_among = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, function->name) > 0;
  };
  std::vector<const Expression*> inputs;
  if (function == nullptr ||
      is_among({"count", "regr_count", "approx_count_distinct", "list", "array_agg"}))
    return inputs;
  if (!is_among({"first", "last", "arbitrary"})) {
    for (const ExpressionPtr& argument : arguments_of(call)) inputs.push_back(argument.get());
  }
  if (plain != nullptr && !plain->order_bys) return inputs;
  for (const auto& order : plain != nullptr ? plain->order_bys->orders : window->arg_orders) {
    inputs.push_back(order.expression.get());
  }
  return inputs;
}

bool shows_its_argument(const Expression& call) {
  return call.GetExpressionType() != ExpressionType::WINDOW_NTILE &&
         call.GetExpressionType() != ExpressionType::WINDOW_FILL;
}

bool admits_further_columns(const LogicalOperator& step) {
  static constexpr std::array kKnown{Type::LOGICAL_PROJECTION,
                                     Type::LOGICAL_FILTER,
                                     Type::LOGICAL_AGGREGATE_AND_GROUP_BY,
                                     Type::LOGICAL_WINDOW,
                                     Type::LOGICAL_UNNEST,
                                     Type::LOGICAL_LIMIT,
                                     Type::LOGICAL_ORDER_BY,
                                     Type::LOGICAL_DISTINCT,
                                     Type::LOGICAL_SAMPLE,
                                     Type::LOGICAL_UNION,
                                     Type::LOGICAL_EXPRESSION_GET,
                                     Type::LOGICAL_MATERIALIZED_CTE,
                                     Type::LOGICAL_CROSS_PRODUCT,
                                     Type::LOGICAL_POSITIONAL_JOIN};
  return std::ranges::count(kKnown, step.type) > 0 ||
         dynamic_cast<const LogicalJoin*>(&step) != nullptr;
}

bool makes(LogicalOperator& step, ColumnBinding column) {
  const auto* join = dynamic_cast<const LogicalJoin*>(&step);
  if (join == nullptr) return std::ranges::count(step.GetTableIndex(), column.table_index) > 0;
  return join->join_type == JoinType::MARK && join->mark_index == column.table_index;
}

vector<ExpressionPtr> columns_of(LogicalOperator& step) {
  step.ResolveOperatorTypes();
  vector<ExpressionPtr> columns;
  for (const ColumnBinding& column : step.GetColumnBindings()) {
    columns.push_back(make_uniq<BoundColumnRefExpression>(step.types[columns.size()], column));
  }
  return columns;
}

void split_union(Plan& plan) {
  if (std::exchange(plan->Cast<LogicalSetOperation>().setop_all, true)) return;
  Plan distinct = make_uniq<LogicalDistinct>(columns_of(*plan), DistinctType::DISTINCT);
  distinct->AddChild(std::move(plan));
  plan = std::move(distinct);
}

bool ends_an_unpivot(const LogicalOperator& top) {
  std::vector<const LogicalOperator*> steps{&top};
  for (const Type type : {Type::LOGICAL_FILTER, Type::LOGICAL_PROJECTION, Type::LOGICAL_UNNEST,
                          Type::LOGICAL_PROJECTION}) {
    if (steps.back()->children.empty() || steps.back()->children[0]->type != type) return false;
    steps.push_back(steps.back()->children[0].get());
  }
  const auto lists_values = [](const unique_ptr<Expression>& column) {
    const auto* call = dynamic_cast<const BoundFunctionExpression*>(column.get());
    return call != nullptr && call->function.name == "unpivot_list";
  };
  return top.type == Type::LOGICAL_PROJECTION &&
         top.expressions.size() == steps[2]->expressions.size() &&
         std::ranges::all_of(steps[1]->expressions,
                             [](const auto& test) { return drops_nulls(*test); }) &&
         std::ranges::any_of(steps[4]->expressions, lists_values);
}

}  // namespace weir::withheld
