// The replacements of library_mends.h that concern window functions.
#include <duckdb/execution/operator/aggregate/physical_streaming_window.hpp>
#include <duckdb/function/window/window_aggregate_states.hpp>
#include <duckdb/function/window/window_boundaries_state.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_binder/base_select_binder.hpp>
#include <duckdb/planner/query_node/bound_select_node.hpp>

#include "sql/duckdb_repairs/library_mends.h"
#include "sql/tables/expressions.h"

void weir::link_window_mends() {}

namespace duckdb {

// Gives a call the name by which the statement wrote it, as its alias. The library's version leaves
// no way to tell `last` from `last_value`, or a statement's `row_number` from one of its own.
BindResult BaseSelectBinder::BindWindow(WindowExpression& expr, idx_t depth) {
  static const auto kBind =
      weir::library_version<BindResult(BaseSelectBinder*, WindowExpression&, idx_t)>(
          "_ZN6duckdb16BaseSelectBinder10BindWindowERNS_16WindowExpressionEm");
  BindResult bound = kBind(this, expr, depth);
  if (!bound.HasError()) node.windows.back()->SetAlias(expr.function_name);
  return bound;
}

// Whether a window function is worked out as its rows pass, without keeping them. The library also
// does that for `first_value` of a frame that moves, which it ignores, and for a `lag` of several
// rows, which it confuses if fewer come at a time.
bool PhysicalStreamingWindow::IsStreamingFunction(ClientContext& context,
                                                  unique_ptr<Expression>& expr) {
  static const auto kStreams = weir::library_version<decltype(IsStreamingFunction)>(
      "_ZN6duckdb23PhysicalStreamingWindow19IsStreamingFunctionERNS_13ClientContextERNS_10unique_"
      "ptrINS_10ExpressionESt14default_deleteIS4_ELb1EEE");
  const auto& call = expr->Cast<BoundWindowExpression>();
  const bool moves = call.start != WindowBoundary::UNBOUNDED_PRECEDING || call.end_expr != nullptr;
  if (call.GetExpressionType() == ExpressionType::WINDOW_FIRST_VALUE && moves) return false;
  if (call.offset_expr && weir::value_of(context, *call.offset_expr) != Value::BIGINT(1))
    return false;
  return kStreams(context, expr);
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

// Works out each row's frame. The library's version lets one end before it starts, of which `count`
// is then negative and `median` reads stray memory. And it cuts the row's peers in two at
// `0 PRECEDING` and `0 FOLLOWING`.
void WindowBoundariesState::Bounds(DataChunk& bounds, idx_t row_idx,
                                   optional_ptr<WindowCursor> range, const idx_t count,
                                   WindowInputExpression& boundary_start,
                                   WindowInputExpression& boundary_end,
                                   const ValidityMask& partition_mask,
                                   const ValidityMask& order_mask) {
  static const auto kBounds = weir::library_version<void(
      WindowBoundariesState*, DataChunk&, idx_t, optional_ptr<WindowCursor>, idx_t,
      WindowInputExpression&, WindowInputExpression&, const ValidityMask&, const ValidityMask&)>(
      "_ZN6duckdb21WindowBoundariesState6BoundsERNS_9DataChunkEmNS_12optional_ptrINS_"
      "12WindowCursorELb1EEEmRNS_21WindowInputExpressionES7_RKNS_12ValidityMaskESA_");
  const bool has_frame = required.contains(FRAME_BEGIN) && required.contains(FRAME_END);
  const bool starts_after = start_boundary == WindowBoundary::EXPR_FOLLOWING_RANGE;
  const bool ends_before = end_boundary == WindowBoundary::EXPR_PRECEDING_RANGE;
  if (has_frame && (starts_after || ends_before)) {
    required.insert({PARTITION_BEGIN, PARTITION_END, PEER_BEGIN, PEER_END});
  }
  kBounds(this, bounds, row_idx, range, count, boundary_start, boundary_end, partition_mask,
          order_mask);
  for (idx_t row = 0; row < count && has_frame; ++row) {
    const auto at = [&](WindowBounds bound) -> idx_t& {
      return FlatVector::GetData<idx_t>(bounds.data[bound])[row];
    };
    if (starts_after && at(FRAME_BEGIN) < at(PEER_END)) at(FRAME_BEGIN) = at(PEER_BEGIN);
    if (ends_before && at(FRAME_END) > at(PEER_BEGIN)) at(FRAME_END) = at(PEER_END);
    at(FRAME_END) = std::max(at(FRAME_END), at(FRAME_BEGIN));
  }
}

}  // namespace duckdb
