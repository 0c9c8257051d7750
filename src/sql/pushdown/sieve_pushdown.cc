// Tells a scan of samples what the operator above it will throw away. That operator stays.
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include "sql/pushdown/planning.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;
using Ranges = std::vector<ValueRange>;

constexpr size_t kValueColumn = kTimeNsColumn + 2;
// A replica tries each on each sample.
constexpr size_t kRangesMax = 8;
// Counting more would cost about as much as it could save.
constexpr idx_t kCountMax = 1'000'000;

Sieve* sieve_of(LogicalOperator& plan) {
  ScanUse* use = scan_use_of(plan);
  auto* samples = use != nullptr && use->kind ? std::get_if<SampleScan>(&*use->kind) : nullptr;
  return samples == nullptr || samples->quality ? nullptr : &samples->sieve;
}

// The values that may pass `column comparison bound`. Here and below, any may if it cannot be told.
Ranges passing(const Expression& column, ExpressionType comparison, const Expression& bound) {
  const Value* value = constant_of(bound);
  if (column_of(column) != kValueColumn || value == nullptr ||
      value->type() != LogicalType::DOUBLE) {
    return {{}};
  }
  const auto number = value->GetValue<double>();
  if (std::isnan(number)) return {{}};
  switch (comparison) {
    case ExpressionType::COMPARE_GREATERTHAN:
      return {{.min = std::nextafter(number, INFINITY)}};
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return {{.min = number}};
    case ExpressionType::COMPARE_LESSTHAN:
      return {{.max = std::nextafter(number, -INFINITY)}};
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return {{.max = number}};
    case ExpressionType::COMPARE_EQUAL:
      return {{number, number}};
    default:
      return {{}};
  }
}

Ranges in_both(const Ranges& left, const Ranges& right) {
  Ranges both;
  for (const ValueRange& one : left) {
    for (const ValueRange& other : right) {
      both.push_back({std::max(one.min, other.min), std::min(one.max, other.max)});
    }
  }
  return both.size() <= kRangesMax ? both : left;
}

bool has_no_bound(const Ranges& ranges) {
  return std::ranges::any_of(ranges, [](const ValueRange& range) {
    return range.min == ValueRange().min && range.max == ValueRange().max;
  });
}

Ranges in_either(Ranges left, const Ranges& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left.size() > kRangesMax || has_no_bound(left) ? Ranges{{}} : left;
}

// The values for which `condition` may give `outcome`.
Ranges giving(const Expression& condition, bool outcome) {
  const ExpressionType type = condition.GetExpressionType();
  const auto compared = [&](const Expression& column, ExpressionType how, const Expression& bound) {
    return passing(column, outcome ? how : NegateComparisonExpression(how), bound);
  };
  if (type == ExpressionType::OPERATOR_NOT) {
    return giving(*condition.Cast<BoundOperatorExpression>().children[0], !outcome);
  }
  if (type >= ExpressionType::COMPARE_EQUAL &&
      type <= ExpressionType::COMPARE_GREATERTHANOREQUALTO) {
    const auto& comparison = condition.Cast<BoundComparisonExpression>();
    return compared(*comparison.left, type, *comparison.right);
  }
  if (condition.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN) {
    const auto& between = condition.Cast<BoundBetweenExpression>();
    const Ranges lower = compared(*between.input, between.LowerComparisonType(), *between.lower);
    const Ranges upper = compared(*between.input, between.UpperComparisonType(), *between.upper);
    return outcome ? in_both(lower, upper) : in_either(lower, upper);
  }
  if (type == ExpressionType::COMPARE_IN && outcome) {
    const auto& operands = condition.Cast<BoundOperatorExpression>().children;
    Ranges listed;
    for (const ExpressionPtr& each : std::span(operands).subspan(1)) {
      listed = in_either(listed, passing(*operands[0], ExpressionType::COMPARE_EQUAL, *each));
    }
    return listed;
  }
  if (condition.GetExpressionClass() != ExpressionClass::BOUND_CONJUNCTION) return {{}};
  const bool needs_all = (type == ExpressionType::CONJUNCTION_AND) == outcome;
  Ranges ranges(needs_all ? 1 : 0);
  for (const ExpressionPtr& child : condition.Cast<BoundConjunctionExpression>().children) {
    const Ranges own = giving(*child, outcome);
    ranges = needs_all ? in_both(ranges, own) : in_either(ranges, own);
  }
  return ranges;
}

void push_down_values(LogicalOperator& filter) {
  Sieve* sieve = sieve_of(*filter.children[0]);
  if (sieve == nullptr) return;
  Ranges ranges{{}};
  for (const ExpressionPtr& expression : filter.expressions) {
    if (const auto condition = over_table(*expression, filter.children[0]->Cast<LogicalGet>())) {
      ranges = in_both(ranges, giving(*condition, true));
    }
  }
  if (!has_no_bound(ranges)) sieve->values = std::move(ranges);
}

void push_down_count(LogicalTopN& top) {
  const Expression* key = top.orders[0].expression.get();
  LogicalOperator* below = top.children[0].get();
  for (; below->type == LogicalOperatorType::LOGICAL_PROJECTION; below = below->children[0].get()) {
    if (key->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) return;
    const ColumnBinding binding = key->Cast<BoundColumnRefExpression>().binding;
    if (binding.table_index != below->Cast<LogicalProjection>().table_index) return;
    key = below->expressions[binding.column_index].get();
  }
  Sieve* sieve = sieve_of(*below);
  if (sieve == nullptr || top.limit > kCountMax || top.offset > kCountMax) return;
  const ExpressionPtr over_samples = over_table(*key, below->Cast<LogicalGet>());
  const std::optional<size_t> column = over_samples ? column_of(*over_samples) : std::nullopt;
  if (column == kValueColumn) {
    sieve->extremes = top.limit + top.offset;
    sieve->highest = top.orders[0].type == OrderType::DESCENDING;
    sieve->strings_first = top.orders[0].null_order != OrderByNullType::NULLS_LAST;
  }
  if (column != kTimeColumn && column != kTimeNsColumn) return;
  sieve->count = top.limit + top.offset;
  sieve->latest = top.orders[0].type == OrderType::DESCENDING;
}

}  // namespace

void push_down_sieve(LogicalOperator& plan) {
  if (plan.type == LogicalOperatorType::LOGICAL_FILTER) push_down_values(plan);
  if (plan.type == LogicalOperatorType::LOGICAL_TOP_N) push_down_count(plan.Cast<LogicalTopN>());
}

}  // namespace weir
