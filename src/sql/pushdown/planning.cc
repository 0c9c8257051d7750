#include "sql/pushdown/planning.h"

#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/optimizer/rule/comparison_simplification.hpp>
#include <duckdb/optimizer/rule/date_trunc_simplification.hpp>
#include <duckdb/optimizer/rule/equal_or_null_simplification.hpp>
#include <duckdb/optimizer/rule/in_clause_simplification.hpp>
#include <duckdb/optimizer/rule/regex_optimizations.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include "sql/pushdown/aggregate_order.h"
#include "sql/pushdown/percentiles.h"
#include "sql/pushdown/scan_order.h"
#include "sql/pushdown/scan_views.h"
#include "sql/pushdown/withheld.h"
#include "sql/tables/query.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;

// What the first pass over a statement leaves for the last. A worker plans one at a time.
struct Notes final : OptimizerExtensionInfo {
  OrderPromises promises;
};

// DuckDB sends a join's filters only to a scan that takes table filters. Said any earlier, that
// would also hand the scan conditions on values, which it would then have to apply.
//
// It also sends them through a LIMIT or a DISTINCT ON, where dropping rows changes which others
// pass. So a scan stays closed if one of those stands between it and a join.
void open_to_join_filters(LogicalOperator& plan, bool below_join) {
  if (below_join && (plan.type == LogicalOperatorType::LOGICAL_LIMIT ||
                     plan.type == LogicalOperatorType::LOGICAL_TOP_N ||
                     plan.type == LogicalOperatorType::LOGICAL_DISTINCT)) {
    return;
  }
  if (scan_use_of(plan) != nullptr) plan.Cast<LogicalGet>().function.filter_pushdown = true;
  below_join = below_join || plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN;
  for (auto& child : plan.children) open_to_join_filters(*child, below_join);
}

// Whether the statement itself gives all the rows, as in `ANY(list)` or VALUES.
bool is_constant(const LogicalOperator& plan) {
  if (plan.children.empty()) {
    return plan.type == LogicalOperatorType::LOGICAL_DUMMY_SCAN ||
           plan.type == LogicalOperatorType::LOGICAL_CHUNK_GET;
  }
  return std::ranges::all_of(plan.children, [](const auto& child) { return is_constant(*child); });
}

void note_joins_with_constants(LogicalOperator& plan, bool only_constants) {
  if (ScanUse* use = scan_use_of(plan)) use->joins_only_constants = only_constants;
  const bool is_join = dynamic_cast<const LogicalJoin*>(&plan) != nullptr;
  for (size_t side = 0; side < plan.children.size(); ++side) {
    note_joins_with_constants(
        *plan.children[side],
        only_constants && (!is_join || is_constant(*plan.children[1 - side])));
  }
}

bool has_join_on_source(const LogicalOperator& plan, const LogicalGet& scan) {
  const auto is_source = [&](const JoinFilterPushdownColumn& column) {
    return scan.GetColumnName(scan.GetColumnIds()[column.probe_column_index.column_index]) ==
           "source";
  };
  const auto* join = dynamic_cast<const LogicalComparisonJoin*>(&plan);
  if (join != nullptr && join->filter_pushdown) {
    for (const auto& [filters, columns] : join->filter_pushdown->probe_info) {
      if (filters == scan.dynamic_filters && std::ranges::any_of(columns, is_source)) return true;
    }
  }
  return std::ranges::any_of(plan.children,
                             [&](const auto& child) { return has_join_on_source(*child, scan); });
}

// A scan whose sources a join chooses is left out, since it may never need most of them.
void note_sources_to_come(ClientContext& context, const LogicalOperator& root,
                          LogicalOperator& plan, bool below_union) {
  below_union = below_union || plan.type == LogicalOperatorType::LOGICAL_UNION;
  for (auto& child : plan.children) note_sources_to_come(context, root, *child, below_union);
  const ScanUse* use = scan_use_of(plan);
  if (!below_union || use == nullptr || has_join_on_source(root, plan.Cast<LogicalGet>())) return;
  Query& query = Query::of(context);
  for (const std::string& source : use->filters.select_sources(context, query.source_names())) {
    if (!use->mark || use->mark->entries.contains(source)) query.sources_to_come.insert(source);
  }
}

// A sort rebuilds a column that is one of its keys from that key, in which -0.0 is 0.0 and 30 days
// are a month. It carries the column along if the key is an expression.
void carry_sorted_columns(LogicalOperator& plan) {
  for (auto& child : plan.children) carry_sorted_columns(*child);
  if (plan.type != LogicalOperatorType::LOGICAL_ORDER_BY) return;
  for (BoundOrderByNode& order : plan.Cast<LogicalOrder>().orders) {
    const LogicalType type = order.expression->return_type;
    if (type.IsFloating() || type.IsNested() || type == LogicalType::INTERVAL) {
      order.expression =
          make_uniq<BoundCastExpression>(std::move(order.expression), type, DefaultCasts::NopCast);
    }
  }
}

// DuckDB's rule lets `a = b OR (a IS NULL AND b IS NULL)` be joined by hash, but makes false of it
// where it is NULL. Those come to the same only in a condition that rows must pass.
class EqualOrNullInConditions final : public EqualOrNullSimplification {
 public:
  using EqualOrNullSimplification::EqualOrNullSimplification;

  ExpressionPtr Apply(LogicalOperator& step, vector<reference<Expression>>& found, bool& changed,
                      bool is_root) override {
    const auto* join = dynamic_cast<const LogicalAnyJoin*>(&step);
    const bool must_pass = is_root && (step.type == LogicalOperatorType::LOGICAL_FILTER ||
                                       (join != nullptr && join->join_type != JoinType::MARK));
    return must_pass ? EqualOrNullSimplification::Apply(step, found, changed, is_root) : nullptr;
  }
};

// DuckDB's rules move a cast over to the constants that it is compared with, even a TRY_CAST, whose
// NULL is then lost.
template <class MovesCasts>
class SparesTryCasts final : public MovesCasts {
 public:
  using MovesCasts::MovesCasts;

  static void take_the_place_of(unique_ptr<Rule>& rule, ExpressionRewriter& rewriter) {
    if (dynamic_cast<const MovesCasts*>(rule.get()) != nullptr) {
      rule = make_uniq<SparesTryCasts>(rewriter);
    }
  }

  ExpressionPtr Apply(LogicalOperator& step, vector<reference<Expression>>& found, bool& changed,
                      bool is_root) override {
    bool tries = false;
    ExpressionIterator::EnumerateChildren(
        std::as_const(found[0].get()), [&](const Expression& operand) {
          const auto* cast = dynamic_cast<const BoundCastExpression*>(&operand);
          tries = tries || (cast != nullptr && cast->try_cast);
        });
    return tries ? nullptr : MovesCasts::Apply(step, found, changed, is_root);
  }
};

// The first turns `date_trunc('day', t) <= d` into `t <= d + 1 day`, which takes in the next
// midnight. The second turns a regular expression into a LIKE, wherever its anchors stand.
void drop_faulty_rules(Optimizer& optimizer) {
  std::erase_if(optimizer.rewriter.rules, [](const unique_ptr<Rule>& rule) {
    return dynamic_cast<const DateTruncSimplificationRule*>(rule.get()) != nullptr ||
           dynamic_cast<const RegexOptimizationRule*>(rule.get()) != nullptr ||
           dynamic_cast<const EqualOrNullSimplification*>(rule.get()) != nullptr;
  });
  for (unique_ptr<Rule>& rule : optimizer.rewriter.rules) {
    SparesTryCasts<ComparisonSimplificationRule>::take_the_place_of(rule, optimizer.rewriter);
    SparesTryCasts<InClauseSimplificationRule>::take_the_place_of(rule, optimizer.rewriter);
  }
  optimizer.rewriter.rules.push_back(make_uniq<EqualOrNullInConditions>(optimizer.rewriter));
}

void push_down_work(ClientContext& context, LogicalOperator& plan) {
  for (auto& child : plan.children) push_down_work(context, *child);
  if (plan.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    allow_cuts(plan);
    push_down_aggregate(context, plan);
    speed_up_percentiles(plan);
  }
  push_down_sieve(plan);
}

}  // namespace

void add_planning(DBConfig& config) {
  config.options.disabled_optimizers = {
      OptimizerType::JOIN_FILTER_PUSHDOWN,  // it runs last, below
      OptimizerType::COMPRESSED_MATERIALIZATION,
      OptimizerType::DUPLICATE_GROUPS,     // it merges columns of different grouping sets
      OptimizerType::EMPTY_RESULT_PULLUP,  // it takes an ASOF LEFT JOIN for an inner one
      // It casts the bounds of a column in UTC, and then drops conditions that they seem to settle.
      OptimizerType::STATISTICS_PROPAGATION,
  };
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    drop_faulty_rules(input.optimizer);
    fold_views_into_scans(*plan);
    spread_withheld_values(input.optimizer.binder, plan);
    order_aggregates(input.optimizer.binder, *plan);
    static_cast<Notes&>(*input.info).promises = order_promises_of(*plan);
  };
  extension.optimize_function = [](OptimizerExtensionInput& input,
                                   unique_ptr<LogicalOperator>& plan) {
    push_down_work(input.context, *plan);
    carry_sorted_columns(*plan);
    note_joins_with_constants(*plan, true);
    open_to_join_filters(*plan, false);
    JoinFilterPushdownOptimizer(input.optimizer).VisitOperator(*plan);
    note_sources_to_come(input.context, *plan, *plan, false);
    keep_order_promises(static_cast<Notes&>(*input.info).promises, input.optimizer.binder, plan);
    gather_rows_of_windows(input.optimizer.binder, *plan);
  };
  extension.optimizer_info = make_shared_ptr<Notes>();
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
