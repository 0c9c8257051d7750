#include "sql/pushdown/planning.h"

#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/pushdown/scan_views.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;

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

void push_down_work(ClientContext& context, LogicalOperator& plan) {
  for (auto& child : plan.children) push_down_work(context, *child);
  if (plan.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    push_down_aggregate(context, plan);
  }
  push_down_sieve(plan);
}

}  // namespace

void add_planning(DBConfig& config) {
  config.options.disabled_optimizers = {OptimizerType::JOIN_FILTER_PUSHDOWN,
                                        OptimizerType::COMPRESSED_MATERIALIZATION};
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) {
    fold_views_into_scans(*plan);
  };
  extension.optimize_function = [](OptimizerExtensionInput& input,
                                   unique_ptr<LogicalOperator>& plan) {
    push_down_work(input.context, *plan);
    open_to_join_filters(*plan, false);
    JoinFilterPushdownOptimizer(input.optimizer).VisitOperator(*plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
