#include "sql/pushdown/window_streams.h"

#include <absl/container/flat_hash_set.h>

#include <duckdb/execution/operator/projection/physical_projection.hpp>
#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <ranges>

#include "sql/pushdown/series_window.h"
#include "sql/tables/volatility.h"

namespace weir {
namespace {

using namespace duckdb;
using Type = PhysicalOperatorType;
using Chain = std::span<PhysicalOperator* const>;

// Nested subqueries could double an expression at each level.
constexpr int kTracedNodesMax = 256;

// Rewrites an expression over the output of `below`, which leads down to the scan, into one over
// the scan's table. False if it needs a window's result.
bool trace(ExpressionPtr& expression, Chain below, int& nodes_left) {
  if (--nodes_left < 0) return false;
  const std::optional<size_t> column = column_of(*expression);
  if (!column) {
    bool all = true;
    ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPtr& child) { all = all && trace(child, below, nodes_left); });
    return all;
  }
  const PhysicalOperator& step = *below.front();
  if (step.type == Type::TABLE_SCAN) {
    expression->Cast<BoundReferenceExpression>().index =
        step.Cast<PhysicalTableScan>().column_ids[*column].GetPrimaryIndex();
    return true;
  }
  if (step.type == Type::PROJECTION) {
    expression = step.Cast<PhysicalProjection>().select_list[*column]->Copy();
  } else if (*column >= below[1]->types.size()) {
    return false;
  }
  return trace(expression, below.subspan(1), nodes_left);
}

ExpressionPtr traced(const Expression& expression, Chain below) {
  ExpressionPtr copy = expression.Copy();
  int nodes_left = kTracedNodesMax;
  return trace(copy, below, nodes_left) ? std::move(copy) : nullptr;
}

std::optional<size_t> rising_column(const BoundWindowExpression& call, size_t key, Chain below) {
  if (key >= call.orders.size() || call.orders[key].type != OrderType::ASCENDING) return {};
  const Expression& order = *call.orders[key].expression;
  const ExpressionPtr column = column_of(order) ? traced(order, below) : nullptr;
  return column ? column_of(*column) : std::nullopt;
}

// No two samples of a series have the same `time_ns`, so later keys decide nothing.
std::optional<WindowReach> reach_in_time(const BoundWindowExpression& call, Chain below) {
  const bool is_by_time = rising_column(call, 0, below) == kTimeColumn;
  if (rising_column(call, is_by_time ? 1 : 0, below) == kTimeNsColumn) return reach_of(call, false);
  return is_by_time && call.orders.size() == 1 ? reach_of(call, true) : std::nullopt;
}

bool is_of_names(const ExpressionPtr& key) {
  if (!key || !is_repeatable(*key)) return false;
  const std::set<size_t> columns = columns_in(*key);
  return columns.empty() || *columns.rbegin() < kNameColumnCount;
}

// Two series with one hash only cost a sort, whether or not their keys are equal.
bool are_told_apart(ClientContext& context, const vector<ExpressionPtr>& partitions,
                    std::span<const SelectedSeries> selected) {
  std::set<size_t> columns;
  for (const ExpressionPtr& key : partitions) columns.merge(columns_in(*key));
  vector<LogicalType> types(kNameColumnCount, LogicalType::VARCHAR);
  types[static_cast<size_t>(NameColumn::tags)] = tags_type();
  DataChunk names;
  names.Initialize(context, types);
  PartitionHasher hasher(context, partitions);
  absl::flat_hash_set<hash_t> seen;
  for (const SelectedSeries& source : selected) {
    for (std::span rest = source.series; !rest.empty(); rest = rest.subspan(names.size())) {
      names.Reset();
      names.SetCardinality(std::min<size_t>(rest.size(), STANDARD_VECTOR_SIZE));
      for (const size_t column : columns) {
        source.names->show(NameColumn(column), rest.first(names.size()), names.data[column]);
      }
      Vector& hashes = hasher.hash(names);
      hashes.Flatten(names.size());
      for (const hash_t hash : std::span(FlatVector::GetData<hash_t>(hashes), names.size())) {
        if (!seen.insert(hash).second) return false;
      }
    }
  }
  return true;
}

bool is_one_series_each(ClientContext& context, const vector<ExpressionPtr>& partitions,
                        std::span<const SelectedSeries> selected) {
  try {
    return are_told_apart(context, partitions, selected);
  } catch (const Exception&) {
    return false;  // a key may fail for a series of which no row reaches the window
  }
}

}  // namespace

std::unique_ptr<WindowStreams> WindowStreams::find(PhysicalPlan& plan, Chain chain) {
  auto* use = dynamic_cast<ScanUse*>(chain.back()->Cast<PhysicalTableScan>().bind_data.get());
  if (use == nullptr || !use->kind || !std::holds_alternative<SampleScan>(*use->kind)) return {};
  std::unique_ptr<WindowStreams> found(new WindowStreams(plan));
  for (PhysicalOperator* step : chain | std::views::reverse) found->steps_.push_back({step});
  for (size_t height = 1; height < chain.size(); ++height) {
    Step& step = found->steps_[height];
    if (step.planned->type == Type::PROJECTION || step.planned->type == Type::FILTER) continue;
    if (step.planned->type != Type::WINDOW) break;
    auto& window = step.planned->Cast<PhysicalWindow>();
    std::vector<WindowReach> reaches;
    for (const ExpressionPtr& call : window.select_list) {
      const auto reach = reach_in_time(call->Cast<BoundWindowExpression>(), chain.last(height));
      if (reach) reaches.push_back(*reach);
    }
    // All calls of one step have the same partitions.
    for (const ExpressionPtr& key :
         window.select_list[0]->Cast<BoundWindowExpression>().partitions) {
      step.partitions.push_back(traced(*key, chain.last(height)));
    }
    if (reaches.size() < window.select_list.size() ||
        !std::ranges::all_of(step.partitions, is_of_names)) {
      break;
    }
    step.stream = &plan.Make<SeriesWindow>(window, std::move(reaches));
    use->is_read_by_series = true;
  }
  if (!use->is_read_by_series) return {};
  // A filter would hold small chunks back, and let later ones pass them.
  for (PhysicalOperator* step : chain) {
    if (step->type == Type::FILTER)
      static_cast<CachingPhysicalOperator*>(step)->caching_supported = false;
  }
  return found;
}

void WindowStreams::choose(ClientContext& context, std::span<const SelectedSeries> selected) {
  PhysicalOperator* below = steps_[0].planned;
  bool is_in_order = true;
  for (const Step& step : steps_ | std::views::drop(1)) {
    if (step.stream != nullptr) {
      is_in_order = is_in_order && is_one_series_each(context, step.partitions, selected);
    }
    PhysicalOperator* chosen = step.stream != nullptr && is_in_order ? step.stream : step.planned;
    chosen->children[0] = *std::exchange(below, chosen);
  }
  plan_.SetRoot(*below);
}

}  // namespace weir
