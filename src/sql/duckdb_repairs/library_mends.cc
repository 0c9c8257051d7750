#include "sql/duckdb_repairs/library_mends.h"

#include <dlfcn.h>

#include <array>
#include <duckdb/common/sort/sorted_block.hpp>
#include <duckdb/execution/operator/join/physical_asof_join.hpp>
#include <duckdb/execution/operator/set/physical_recursive_cte.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/optimizer/deliminator.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <duckdb/planner/query_node/bound_recursive_cte_node.hpp>
#include <duckdb/planner/subquery/rewrite_correlated_expressions.hpp>
#include <duckdb/planner/subquery/rewrite_cte_scan.hpp>

#include "sql/duckdb_repairs/set_operations.h"
#include "sql/protocol/fixed_zone.h"

void* weir::library_symbol(const char* symbol) {
  void* found = dlsym(RTLD_NEXT, symbol);
  if (found == nullptr) throw duckdb::InternalException("DuckDB's library has no %s", symbol);
  return found;
}

void weir::link_library_mends() {
  link_fill_mends();
  link_overflow_mends();
  link_type_mends();
  link_window_mends();
}

namespace duckdb {
namespace {

// The list of outer values that this step reads, as it is or through a filter.
const LogicalDelimGet* list_in(const LogicalOperator& step) {
  const bool filters = step.type == LogicalOperatorType::LOGICAL_FILTER;
  return dynamic_cast<const LogicalDelimGet*>(filters ? step.children[0].get() : &step);
}

bool reads_cte(const LogicalOperator& step, idx_t cte) {
  const auto* use = dynamic_cast<const LogicalCTERef*>(&step);
  return (use != nullptr && use->cte_index == cte) ||
         std::ranges::any_of(step.children,
                             [&](const auto& child) { return reads_cte(*child, cte); });
}

void wait_for_ctes(const PhysicalOperator& step, Pipeline& reader, PipelineBuildState& state) {
  if (const auto maker = state.cte_dependencies.find(step); maker != state.cte_dependencies.end()) {
    shared_ptr<Pipeline> pipeline = maker->second.get().shared_from_this();
    reader.AddDependency(pipeline);
  }
  for (const PhysicalOperator& child : step.GetChildren()) wait_for_ctes(child, reader, state);
}

}  // namespace

// A correlated subquery is first joined with the list of the outer values that it refers to. That
// join can go if it only sets each of those equal to one of the subquery's own columns.
//
// The library's version takes two conditions on one outer column for one on each of two. It also
// tries inequalities, and keeps the conditions half changed if it then gives up. It is right only
// where a plain EXISTS has nothing but `=` and `<>`, which would otherwise pair all rows.
bool Deliminator::RemoveJoinWithDelimGet(LogicalComparisonJoin& delim_join,
                                         const idx_t delim_get_count,
                                         unique_ptr<LogicalOperator>& join, bool&) {
  auto& both = join->Cast<LogicalComparisonJoin>();
  const size_t side = list_in(*both.children[0]) != nullptr ? 0 : 1;
  if (both.join_type != JoinType::INNER && (both.join_type != JoinType::SEMI || side == 0)) {
    return false;
  }
  auto rest = make_uniq<LogicalFilter>();
  ColumnBindingReplacer replacer;
  column_binding_set_t replaced;
  std::set<ExpressionType> tests;
  for (const JoinCondition& condition : both.conditions) {
    const auto* outer = dynamic_cast<BoundColumnRefExpression*>(
        (side == 0 ? condition.left : condition.right).get());
    const auto* own = dynamic_cast<BoundColumnRefExpression*>(
        (side == 0 ? condition.right : condition.left).get());
    if (outer == nullptr || own == nullptr || !replaced.insert(outer->binding).second) return false;
    replacer.replacement_bindings.emplace_back(outer->binding, own->binding);
    tests.insert(condition.comparison);
    if (condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM) continue;
    auto is_known = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NOT_NULL,
                                                       LogicalType::BOOLEAN);
    is_known->children.push_back(own->Copy());
    rest->expressions.push_back(std::move(is_known));
  }
  if (replaced.size() != list_in(*both.children[side])->chunk_types.size()) return false;
  tests.erase(ExpressionType::COMPARE_EQUAL);
  if (tests == std::set{ExpressionType::COMPARE_NOTEQUAL} && both.join_type == JoinType::INNER &&
      (delim_join.join_type == JoinType::SEMI || delim_join.join_type == JoinType::ANTI)) {
    static const auto kRemove = weir::library_version<bool(
        Deliminator*, LogicalComparisonJoin&, idx_t, unique_ptr<LogicalOperator>&, bool&)>(
        "_ZN6duckdb11Deliminator22RemoveJoinWithDelimGetERNS_21LogicalComparisonJoinEmRNS_10unique_"
        "ptrINS_15LogicalOperatorESt14default_deleteIS4_ELb1EEERb");
    bool all_equal = true;
    return kRemove(this, delim_join, delim_get_count, join, all_equal);
  }
  tests.erase(ExpressionType::COMPARE_NOT_DISTINCT_FROM);
  if (!tests.empty()) return false;
  for (const auto& test : both.children[side]->expressions)
    rest->expressions.push_back(test->Copy());
  rest->children.push_back(std::move(both.children[1 - side]));
  join = rest->expressions.empty() ? std::move(rest->children[0]) : std::move(rest);
  replacer.VisitOperator(*root);
  return true;
}

// Points a subquery's reference to an outer column at the list of that column's values. The library
// loses count of some deep references, and its own version then reads through a null pointer.
unique_ptr<Expression> RewriteCorrelatedExpressions::VisitReplace(BoundColumnRefExpression& expr,
                                                                  unique_ptr<Expression>*) {
  if (expr.depth <= lateral_depth) return nullptr;
  const auto listed = correlated_map.find(expr.binding);
  if (listed == correlated_map.end()) {
    throw BinderException(
        "a subquery refers to \"%s\" through too many others: move one of them into a join",
        expr.GetName());
  }
  expr.binding = {base_binding.table_index, base_binding.column_index + listed->second};
  expr.depth = recursive_rewrite ? expr.depth - 1 : 0;
  return nullptr;
}

// A CTE that refers to an outer query has rows for each of that query's, which each use of it must
// tell apart. The library cannot do that within a further subquery of that kind, and mixes them.
void RewriteCTEScan::VisitOperator(LogicalOperator& op) {
  static const auto kVisit = weir::library_version<void(RewriteCTEScan*, LogicalOperator&)>(
      "_ZN6duckdb14RewriteCTEScan13VisitOperatorERNS_15LogicalOperatorE");
  if (op.type == LogicalOperatorType::LOGICAL_DEPENDENT_JOIN && !rewrite_dependent_joins &&
      reads_cte(*op.children[1], table_index)) {
    throw BinderException(
        "a WITH query that refers to an outer query cannot be read by a subquery that refers to "
        "one "
        "too: write it out in that subquery, or join it");
  }
  kVisit(this, op);
}

// Under WITH RECURSIVE, a union that does not read itself is a plain one. The library's version
// keeps its repeated rows even without ALL, and rounds its second branch to the types of its first.
unique_ptr<LogicalOperator> Binder::CreatePlan(BoundRecursiveCTENode& node) {
  static const auto kPlan =
      weir::library_version<unique_ptr<LogicalOperator>(Binder*, BoundRecursiveCTENode&)>(
          "_ZN6duckdb6Binder10CreatePlanERNS_21BoundRecursiveCTENodeE");
  unique_ptr<LogicalOperator> plan = kPlan(this, node);
  if (plan->type != LogicalOperatorType::LOGICAL_UNION) return plan;
  plan->Cast<LogicalSetOperation>().setop_all = node.union_all;
  weir::refuse_rounding_in(*plan->children[1]);
  return plan;
}

// A recursive query must wait for the CTEs that its steps read. The library's version overlooks
// those in a correlated subquery, which the steps then find empty or half made.
void PhysicalRecursiveCTE::BuildPipelines(Pipeline& current, MetaPipeline& meta_pipeline) {
  static const auto kBuild =
      weir::library_version<void(PhysicalRecursiveCTE*, Pipeline&, MetaPipeline&)>(
          "_ZN6duckdb20PhysicalRecursiveCTE14BuildPipelinesERNS_8PipelineERNS_12MetaPipelineE");
  PipelineBuildState& state = meta_pipeline.GetState();
  // Until the steps are built, only CTEs from outside them are listed. The steps make their own.
  wait_for_ctes(children[1], current, state);
  kBuild(this, current, meta_pipeline);
}

// An ASOF join sets aside the rows that have a NULL where none can match. The library's version has
// it look in the wrong conditions, so that a NULL time matches the newest row.
PhysicalOperator& PhysicalPlanGenerator::PlanAsOfJoin(LogicalComparisonJoin& op) {
  static const auto kPlan =
      weir::library_version<PhysicalOperator&(PhysicalPlanGenerator*, LogicalComparisonJoin&)>(
          "_ZN6duckdb21PhysicalPlanGenerator12PlanAsOfJoinERNS_21LogicalComparisonJoinE");
  PhysicalOperator& planned = kPlan(this, op);
  if (planned.type != PhysicalOperatorType::ASOF_JOIN) return planned;
  auto& join = planned.Cast<PhysicalAsOfJoin>();
  join.null_sensitive.clear();
  for (size_t index = 0; index < join.conditions.size(); ++index) {
    if (join.conditions[index].comparison != ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
      join.null_sensitive.push_back(index);
    }
  }
  return join;
}

// A scan marks values as NULL, and never as anything else. Outer joins on an inequality use one
// chunk again for their unmatched rows, and the library's version leaves the earlier NULLs in it.
void PayloadScanner::Scan(DataChunk& chunk) {
  chunk.Reset();
  scanner->Scan(chunk);
}

}  // namespace duckdb

// The library has ICU inside it, but comes without its headers.
namespace icu_66 {

class UnicodeString {
 public:
  int32_t toUTF8(int32_t start, int32_t length, char* target, int32_t capacity) const;
};

class TimeZone {
 public:
  static int8_t parseCustomID(const UnicodeString& id, int32_t& sign, int32_t& hour,
                              int32_t& minute, int32_t& second);
};

// ICU asks this about a name that is no place's. Its own version needs number formats, which the
// library has left out, and so takes none.
int8_t TimeZone::parseCustomID(const UnicodeString& id, int32_t& sign, int32_t& hour,
                               int32_t& minute, int32_t& second) {
  std::array<char, 32> name{};
  id.toUTF8(0, name.size() - 1, name.data(), name.size() - 1);
  const std::optional<int> east = weir::minutes_east_of(name.data());
  if (!east) return 0;
  sign = *east < 0 ? -1 : 1;
  hour = std::abs(*east) / 60;
  minute = std::abs(*east) % 60;
  second = 0;
  return 1;
}

}  // namespace icu_66
