#include "sql/engine/select_plan.h"

#include <duckdb/execution/operator/order/physical_order.hpp>
#include <duckdb/execution/operator/projection/physical_projection.hpp>
#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>
#include <set>

#include "sql/duckdb_repairs/comparisons.h"
#include "sql/engine/time_groups.h"
#include "sql/tables/query.h"
#include "sql/tables/scan_use.h"
#include "sql/tables/volatility.h"

namespace weir {
namespace {

using namespace duckdb;
using Type = PhysicalOperatorType;

// Each run leaves DuckDB's result collector in the plan, about a kilobyte.
constexpr size_t kRunsMax = 500;

// Arguments are evaluated while binding, and may be random.
bool reads_only_plain_tables(const LogicalOperator& plan) {
  if (plan.type == LogicalOperatorType::LOGICAL_GET) {
    const auto& get = plan.Cast<LogicalGet>();
    return is_weir_table(get.function) && get.parameters.empty() && get.named_parameters.empty();
  }
  return std::ranges::all_of(plan.children,
                             [](const auto& child) { return reads_only_plain_tables(*child); });
}

// Such a call may ask for the statement that DuckDB is running, as current_query() does.
bool has_volatile_call(LogicalOperator& plan) {
  bool found = false;
  LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { found = found || !is_repeatable(**expression); });
  return found || std::ranges::any_of(plan.children,
                                      [](const auto& child) { return has_volatile_call(*child); });
}

// Not a sample, for one, whose seed is drawn while planning.
bool can_run_again(const PhysicalOperator* step) {
  static const std::set<Type> kTypes{
      Type::DUMMY_SCAN, Type::FILTER,          Type::HASH_GROUP_BY,
      Type::LIMIT,      Type::ORDER_BY,        Type::PERFECT_HASH_GROUP_BY,
      Type::PROJECTION, Type::STREAMING_LIMIT, Type::STREAMING_WINDOW,
      Type::TABLE_SCAN, Type::TOP_N,           Type::UNGROUPED_AGGREGATE,
      Type::UNNEST,     Type::WINDOW};
  return kTypes.contains(step->type);
}

// To put the rows of several threads in order, DuckDB copies every name of every row. That costs
// more than these steps do.
bool only_passes_on(const PhysicalOperator* step) {
  if (step->type != Type::PROJECTION) return step->type == Type::TABLE_SCAN;
  return std::ranges::all_of(
      step->Cast<PhysicalProjection>().select_list,
      [](const ExpressionPtr& pick) { return column_of(*pick).has_value(); });
}

// The scan's column that `steps`, from the top down, pass on as `column`, if that is all they do.
std::optional<size_t> trace_column(std::span<PhysicalOperator* const> steps,
                                   std::optional<size_t> column) {
  for (const PhysicalOperator* step : steps) {
    if (!column) return {};
    if (step->type == Type::TABLE_SCAN) {
      return step->Cast<PhysicalTableScan>().column_ids[*column].GetPrimaryIndex();
    }
    if (step->type == Type::PROJECTION) {
      column = column_of(*step->Cast<PhysicalProjection>().select_list[*column]);
    } else if (step->type != Type::FILTER) {
      return {};
    }
  }
  return {};
}

}  // namespace

SelectPlan::SelectPlan(ClientContext& context, unique_ptr<SQLStatement> select,
                       const Bindings& bindings, const Outline& outline)
    : key_(outline.key), prepared_(make_shared_ptr<PreparedStatementData>(select->type)) {
  lifting_.mark(*select, outline);
  Planner planner(context);
  planner.parameter_data = bindings;
  planner.CreatePlan(std::move(select));
  if (!planner.properties.bound_all_parameters) throw ParameterNotResolvedException();
  mend_comparisons(context, *planner.plan);  // the optimizer never sees those that are lifted
  lifting_.lift(context, planner.plan, outline);
  reusable_ = !planner.properties.always_require_rebind &&
              lifting_.is_free(outline, outline.slot_of_now()) &&
              reads_only_plain_tables(*planner.plan);
  for (size_t slot = 0; slot < outline.slot_of_now(); ++slot) {
    if (!lifting_.is_free(outline, slot)) fixed_.emplace_back(slot, outline.literals[slot].text);
  }

  auto optimized = Optimizer(*planner.binder, context).Optimize(std::move(planner.plan));
  const bool is_steady = !has_volatile_call(*optimized);
  prepared_->physical_plan = PhysicalPlanGenerator(context).Plan(std::move(optimized));
  prepared_->names = std::move(planner.names);
  prepared_->types = std::move(planner.types);
  // Without the other properties, DuckDB sees no reason to bind again: the catalog never changes.
  prepared_->properties.return_type = planner.properties.return_type;
  prepared_->properties.allow_stream_result = planner.properties.allow_stream_result;
  prepared_->unbound_statement = make_uniq<SelectStatement>();
  trace_chain();
  can_run_serially_ = is_steady && scan_ != nullptr && SerialRun::can_run(chain_) &&
                      dynamic_cast<const ScanUse*>(scan_->bind_data.get()) != nullptr;
}

void SelectPlan::trace_chain() {
  for (PhysicalOperator* step = &prepared_->physical_plan->Root();;) {
    chain_.push_back(step);
    if (step->GetChildren().empty()) break;
    if (step->GetChildren().size() > 1 || step->children.size() != 1) return chain_.clear();
    step = &step->children[0].get();
  }
  if (chain_.back()->type != Type::TABLE_SCAN) return;
  auto& scan = chain_.back()->Cast<PhysicalTableScan>();
  if (!is_weir_table(scan.function)) return;
  scan_ = &scan;
  planned_filters_ = scan.bind_data->Cast<TableUse>().filters;
  prepare_to_skip_sort();
  prepare_to_stream_groups();
  window_streams_ = WindowStreams::find(*prepared_->physical_plan, chain_);
}

void SelectPlan::prepare_to_stream_groups() {
  if (chain_.size() < 2) return;
  groups_index_ = chain_.size() - 2;
  while (groups_index_ > 0 && chain_[groups_index_]->type == Type::PROJECTION) --groups_index_;
  PhysicalOperator& step = *chain_[groups_index_];
  const std::optional<size_t> column =
      trace_column(std::span(chain_).subspan(groups_index_ + 1), TimeGroups::group_column(step));
  if (column != kTimeColumn && column != kTimeNsColumn) return;
  time_groups_ = &static_cast<TimeGroups&>(
      prepared_->physical_plan->Make<TimeGroups>(step.Cast<PhysicalHashAggregate>()));
}

void SelectPlan::put_at(size_t index, PhysicalOperator& step) {
  if (index == 0) return prepared_->physical_plan->SetRoot(step);
  chain_[index - 1]->children[0] = step;
}

void SelectPlan::prepare_to_skip_sort() {
  const auto* use = dynamic_cast<const ScanUse*>(scan_->bind_data.get());
  while (chain_[sort_index_]->type == Type::PROJECTION) ++sort_index_;
  if (use == nullptr || chain_[sort_index_]->type != Type::ORDER_BY) return;
  auto& sort = chain_[sort_index_]->Cast<PhysicalOrder>();
  if (sort.orders.size() != 1 || sort.orders[0].type != OrderType::ASCENDING) return;
  const std::optional<size_t> column = trace_column(std::span(chain_).subspan(sort_index_ + 1),
                                                    column_of(*sort.orders[0].expression));
  if (column != kTimeColumn && column != kTimeNsColumn) return;
  vector<ExpressionPtr> picks;
  for (const idx_t index : sort.projections) {
    picks.push_back(make_uniq<BoundReferenceExpression>(sort.types[picks.size()], index));
  }
  instead_of_sort_ = &prepared_->physical_plan->Make<PhysicalProjection>(
      sort.types, std::move(picks), sort.estimated_cardinality);
  instead_of_sort_->children.push_back(sort.children[0]);
}

void SelectPlan::skip_sort(bool skip) {
  skips_sort_ = skip;
  put_at(sort_index_, skip ? *instead_of_sort_ : *chain_[sort_index_]);
}

bool SelectPlan::is_reusable() const {
  return reusable_ && runs_ < kRunsMax && !chain_.empty() &&
         std::ranges::all_of(chain_, can_run_again);
}

bool SelectPlan::fits(const Outline& outline) const {
  return outline.key == key_ && std::ranges::all_of(fixed_, [&](const auto& fixed) {
           return outline.literals[fixed.first].text == fixed.second;
         });
}

bool SelectPlan::bind(ClientContext& context, const Outline& outline) {
  if (scan_ == nullptr) return lifting_.is_empty();
  return lifting_.apply(context, outline, scan_->bind_data->Cast<TableUse>().filters);
}

bool SelectPlan::open(ClientContext& context) {
  if (scan_ == nullptr) return chain_.empty() || chain_.back()->type != Type::DUMMY_SCAN;
  if (dynamic_cast<const ScanUse*>(scan_->bind_data.get()) == nullptr) return false;
  TableFunctionInitInput input(scan_->bind_data.get(), scan_->column_ids, scan_->projection_ids,
                               nullptr);
  Query::of(context).has_one_scan = true;
  const ScanSize size =
      open_scan(context, input, can_run_serially_ && std::ranges::all_of(chain_, only_passes_on));
  if (instead_of_sort_ != nullptr) skip_sort(size.series <= 1);
  if (time_groups_ != nullptr) {
    time_groups_->set_cuts(size.cuts_ns);
    put_at(groups_index_, size.cuts_ns.empty() ? *chain_[groups_index_] : *time_groups_);
  }
  if (window_streams_) window_streams_->choose(context, size.selected);
  return size.parts > 1;
}

SerialRun* SelectPlan::start_serially(ClientContext& context) {
  if (!can_run_serially_) return nullptr;
  std::vector<PhysicalOperator*> steps = chain_;
  if (skips_sort_) steps[sort_index_] = instead_of_sort_;
  if (!serial_run_) serial_run_ = std::make_unique<SerialRun>(context);
  serial_run_->start(steps);
  return serial_run_.get();
}

unique_ptr<PendingQueryResult> SelectPlan::start(ClientContext& context, const std::string& text) {
  // An error would point at its place in the first statement, which a later one need not share.
  return context.PendingQuery(runs_++ == 0 ? text : "", prepared_, {.allow_stream_result = true});
}

void SelectPlan::rest() {
  if (serial_run_) serial_run_->rest();
  if (scan_ != nullptr) scan_->bind_data->Cast<TableUse>().filters = *planned_filters_;
  for (PhysicalOperator* step : chain_) {
    step->sink_state.reset();
    step->op_state.reset();
  }
}

}  // namespace weir
