// The replacements of library_mends.h that concern window functions.
#include <duckdb/execution/operator/aggregate/physical_streaming_window.hpp>
#include <duckdb/function/window/window_aggregate_states.hpp>
#include <duckdb/function/window/window_boundaries_state.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "sql/engine/library_mends.h"
#include "sql/tables/expressions.h"

void weir::link_window_mends() {}

namespace duckdb {

// Whether a window function is worked out as its rows pass, without keeping them. The library also
// does that for `first_value` of a frame that moves, which it ignores, and for a `lag` of several
// rows, which it confuses if fewer come at a time.
bool PhysicalStreamingWindow::IsStreamingFunction(ClientContext& context,
                                                  unique_ptr<Expression>& expr) {
  const auto& call = expr->Cast<BoundWindowExpression>();
  if (!call.partitions.empty() || !call.orders.empty() || !call.arg_orders.empty() ||
      call.ignore_nulls || call.exclude_clause != WindowExcludeMode::NO_OTHER) {
    return false;
  }
  const bool starts_at_first = call.start == WindowBoundary::UNBOUNDED_PRECEDING;
  switch (call.GetExpressionType()) {
    case ExpressionType::WINDOW_ROW_NUMBER:
      return true;
    case ExpressionType::WINDOW_AGGREGATE:
      return starts_at_first && call.end == WindowBoundary::CURRENT_ROW_ROWS &&
             call.aggregate->destructor == nullptr;
    case ExpressionType::WINDOW_FIRST_VALUE:
      return starts_at_first && call.end_expr == nullptr;
    case ExpressionType::WINDOW_LAG:
    case ExpressionType::WINDOW_LEAD:
      return (!call.offset_expr ||
              weir::value_of(context, *call.offset_expr) == Value::BIGINT(1)) &&
             (!call.default_expr || (weir::constant_of(*call.default_expr) != nullptr &&
                                     call.default_expr->return_type == call.return_type));
    default:
      return false;
  }
}

// Whether two windows may share their partitions. The library's version looks only one way, and so
// takes `a, a` for `a, b`.
bool BoundWindowExpression::PartitionsAreEquivalent(const BoundWindowExpression& other) const {
  const auto equals = [](const auto& left, const auto& right) { return left->Equals(*right); };
  return std::ranges::is_permutation(partitions, other.partitions, equals);
}

// The library's version hands an aggregate all partitions at once, but one that sorts its rows
// numbers them in 16 bits.
void WindowAggregateStates::Finalize(Vector& result) {
  AggregateInputData input(aggr.GetFunctionData(), allocator);
  for (idx_t first = 0; first < GetCount(); first += STANDARD_VECTOR_SIZE) {
    const idx_t count = std::min<idx_t>(GetCount() - first, STANDARD_VECTOR_SIZE);
    Vector some(*statef, first, first + count);
    aggr.function.finalize(some, input, result, count, first);
  }
}

// Works out the bounds that a window function needs for each row. The library's version lets a
// frame end before it starts, of which `count` is then negative and `median` reads stray memory.
void WindowBoundariesState::Bounds(DataChunk& bounds, idx_t row_idx,
                                   optional_ptr<WindowCursor> range, const idx_t count,
                                   WindowInputExpression& boundary_start,
                                   WindowInputExpression& boundary_end,
                                   const ValidityMask& partition_mask,
                                   const ValidityMask& order_mask) {
  const bool jumps = next_pos != row_idx;
  const auto needs = [&](WindowBounds bound) { return required.contains(bound); };
  next_pos = row_idx;
  bounds.Reset();
  if (needs(PARTITION_BEGIN)) PartitionBegin(bounds, row_idx, count, jumps, partition_mask);
  if (needs(PARTITION_END)) PartitionEnd(bounds, row_idx, count, jumps, partition_mask);
  if (needs(PEER_BEGIN)) PeerBegin(bounds, row_idx, count, jumps, partition_mask, order_mask);
  if (needs(PEER_END)) PeerEnd(bounds, row_idx, count, partition_mask, order_mask);
  if (needs(VALID_BEGIN))
    ValidBegin(bounds, row_idx, count, jumps, partition_mask, order_mask, range);
  if (needs(VALID_END)) ValidEnd(bounds, row_idx, count, jumps, partition_mask, order_mask, range);
  if (needs(FRAME_BEGIN)) FrameBegin(bounds, row_idx, count, boundary_start, order_mask, range);
  if (needs(FRAME_END)) FrameEnd(bounds, row_idx, count, boundary_end, order_mask, range);
  if (needs(FRAME_BEGIN) && needs(FRAME_END)) {
    const auto* starts = FlatVector::GetData<idx_t>(bounds.data[FRAME_BEGIN]);
    auto* ends = FlatVector::GetData<idx_t>(bounds.data[FRAME_END]);
    for (idx_t row = 0; row < count; ++row) ends[row] = std::max(ends[row], starts[row]);
  }
  next_pos += count;
  bounds.SetCardinality(count);
}

}  // namespace duckdb
