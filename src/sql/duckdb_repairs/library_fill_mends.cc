// The replacement of library_mends.h for the window function `fill`, which gives a NULL the value
// on the line through the nearest two rows that have one.
//
// The library's version goes the wrong way beyond the ends of falling integers and decimals, and
// wraps between falling unsigned ones. It also takes its
// differences after rounding to doubles, which cannot tell times 100 ns apart.
#include <cfloat>
#include <cmath>
#include <duckdb.hpp>
#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/function/window/window_value_function.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <optional>

#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/library_mends.h"

void weir::link_fill_mends() {}

namespace duckdb {
namespace {

// Calls `use` with the cells of a flat vector, in whatever type those have.
template <class Use>
auto with_cells(Vector& vector, Use use) {
  switch (vector.GetType().InternalType()) {
    case PhysicalType::INT8:
      return use(FlatVector::GetData<int8_t>(vector));
    case PhysicalType::INT16:
      return use(FlatVector::GetData<int16_t>(vector));
    case PhysicalType::INT32:
      return use(FlatVector::GetData<int32_t>(vector));
    case PhysicalType::INT64:
      return use(FlatVector::GetData<int64_t>(vector));
    case PhysicalType::INT128:
      return use(FlatVector::GetData<hugeint_t>(vector));
    case PhysicalType::UINT8:
      return use(FlatVector::GetData<uint8_t>(vector));
    case PhysicalType::UINT16:
      return use(FlatVector::GetData<uint16_t>(vector));
    case PhysicalType::UINT32:
      return use(FlatVector::GetData<uint32_t>(vector));
    case PhysicalType::UINT64:
      return use(FlatVector::GetData<uint64_t>(vector));
    case PhysicalType::UINT128:
      return use(FlatVector::GetData<uhugeint_t>(vector));
    case PhysicalType::FLOAT:
      return use(FlatVector::GetData<float>(vector));
    case PhysicalType::DOUBLE:
      return use(FlatVector::GetData<double>(vector));
    default:
      throw NotImplementedException("fill takes no %s", vector.GetType().ToString());
  }
}

// A float is all `real`. Any other cell is all `whole`, in its type's units.
struct Number {
  hugeint_t whole = 0;
  long double real = 0;
};

long double distance(const Number& from, const Number& to) {
  hugeint_t whole = to.whole;
  if (!Hugeint::TrySubtractInPlace(whole, from.whole)) {
    return weir::widened(to.whole) - weir::widened(from.whole);
  }
  return weir::widened(whole) + to.real - from.real;
}

// Whether these units make a finite value of the type, given that its cells can hold them.
bool is_in_range(hugeint_t units, const LogicalType& type) {
  const auto is_within = [&](hugeint_t limit) { return -limit < units && units < limit; };
  if (type.id() == LogicalTypeId::DECIMAL) {
    return is_within(Hugeint::POWERS_OF_TEN[DecimalType::GetWidth(type)]);
  }
  if (type.id() == LogicalTypeId::TIME) return units >= 0 && units <= Interval::MICROS_PER_DAY;
  return !type.IsTemporal() || is_within(type.id() == LogicalTypeId::DATE ? INT32_MAX : INT64_MAX);
}

// Nothing if the row is NULL, or not finite.
std::optional<Number> number_at(WindowCursor& cursor, idx_t row) {
  if (cursor.CellIsNull(0, row)) return {};
  Vector& vector = cursor.chunk.data[0];
  return with_cells(vector, [&]<class Cell>(const Cell* cells) -> std::optional<Number> {
    const Cell cell = cells[cursor.RowOffset(row)];
    if constexpr (std::is_floating_point_v<Cell>) {
      if (std::isfinite(cell)) return Number{.real = cell};
    } else if (const auto whole = Cast::Operation<Cell, hugeint_t>(cell);
               is_in_range(whole, vector.GetType())) {
      return Number{.whole = whole};
    }
    return {};
  });
}

// Leaves the row NULL if its type cannot hold `from + rise`.
void put(Vector& result, idx_t row, const Number& from, long double rise) {
  const bool fits = with_cells(result, [&]<class Cell>(Cell* cells) {
    if constexpr (std::is_floating_point_v<Cell>) {
      return std::isfinite(cells[row] = static_cast<Cell>(from.real + rise));
    } else {
      if (std::abs(rise) >= 0x1p127L) return false;
      const auto units = static_cast<__int128>(rise);
      hugeint_t whole(static_cast<int64_t>(units >> 64), static_cast<uint64_t>(units));
      return Hugeint::TryAddInPlace(whole, from.whole) && is_in_range(whole, result.GetType()) &&
             Hugeint::TryCast(whole, cells[row]);
    }
  });
  FlatVector::SetNull(result, row, !fits);
}

struct Point {
  idx_t row = 0;
  Number x;
  Number y;
};

class Filler final : public WindowExecutorBoundsLocalState {
 public:
  Filler(ExecutionContext& context, const WindowExecutorGlobalState& global, column_t column)
      : WindowExecutorBoundsLocalState(context, global), column_(column) {}

  void Finalize(ExecutionContext& context, CollectionPtr rows, OperatorSinkInput& sink) override {
    WindowExecutorBoundsLocalState::Finalize(context, rows, sink);
    values_.emplace(*rows, column_);
  }

  // `place` is that of `row` in the result.
  void fill(idx_t row, Vector& result, idx_t place) {
    values_->CopyCell(0, row, result, place);
    if (!FlatVector::IsNull(result, place)) return;
    const std::optional<Number> x = number_at(*range_cursor, row);
    if (!x) return;
    if (row < gap_begin_ || row >= gap_end_) {
      find_line(row, FlatVector::GetData<idx_t>(bounds.data[PARTITION_BEGIN])[place],
                FlatVector::GetData<idx_t>(bounds.data[PARTITION_END])[place]);
    }
    if (!first_) return;
    const long double run = second_ ? distance(first_->x, second_->x) : 0;
    const long double rise =
        run == 0 ? 0 : distance(first_->y, second_->y) * distance(first_->x, *x) / run;
    // As in the library, an integer is cut between two rows, and rounded beyond them.
    const bool rounds = !result.GetType().IsFloating() && run != 0 &&
                        (row < first_->row || row > second_->row || is_nearly_whole(rise, *x));
    put(result, place, first_->y, rounds ? std::nearbyint(rise) : rise);
  }

 private:
  // Within what the last digits of float places can make of it: 0.3 is a little under 3/10.
  bool is_nearly_whole(long double rise, const Number& x) const {
    const long double slope = distance(first_->y, second_->y) / distance(first_->x, second_->x);
    const long double places =
        std::abs(first_->x.real) + std::abs(second_->x.real) + std::abs(x.real);
    return std::abs(rise - std::nearbyint(rise)) <= std::abs(slope) * places * DBL_EPSILON;
  }

  std::optional<Point> point_at(idx_t row) {
    const std::optional<Number> y = number_at(*values_, row);
    const std::optional<Number> x = y ? number_at(*range_cursor, row) : std::nullopt;
    return x ? std::optional(Point{row, *x, *y}) : std::nullopt;
  }

  std::optional<Point> point_before(idx_t row, idx_t begin) {
    std::optional<Point> point;
    while (!point && row > begin) point = point_at(--row);
    return point;
  }

  std::optional<Point> point_after(idx_t row, idx_t end) {
    std::optional<Point> point;
    while (!point && ++row < end) point = point_at(row);
    return point;
  }

  void find_line(idx_t row, idx_t begin, idx_t end) {
    first_ = point_before(row, begin);
    second_ = point_after(row, end);
    gap_begin_ = first_ ? first_->row : begin;
    gap_end_ = second_ ? second_->row : end;
    if (first_ && !second_) {
      second_ = std::exchange(first_, point_before(first_->row, begin));
    } else if (!first_ && second_) {
      first_ = std::exchange(second_, point_after(second_->row, end));
    }
    if (!first_) first_.swap(second_);
  }

  const column_t column_;
  std::optional<WindowCursor> values_;
  // The line for the rows of one gap. A partition with one value has only the first point.
  idx_t gap_begin_ = 0;
  idx_t gap_end_ = 0;
  std::optional<Point> first_;
  std::optional<Point> second_;
};

}  // namespace

// An ORDER BY in the call has become the window's own by now (unsound_forms.h).
unique_ptr<LocalSinkState> WindowFillExecutor::GetLocalState(ExecutionContext& context,
                                                             const GlobalSinkState& gstate) const {
  if (!wexpr.arg_orders.empty()) throw NotImplementedException("put fill's order into its window");
  return make_uniq<Filler>(context, gstate.Cast<WindowExecutorGlobalState>(), child_idx);
}

void WindowFillExecutor::EvaluateInternal(ExecutionContext&, DataChunk&, Vector& result,
                                          idx_t count, idx_t row_idx,
                                          OperatorSinkInput& sink) const {
  auto& filler = sink.local_state.Cast<Filler>();
  for (idx_t place = 0; place < count; ++place) filler.fill(row_idx + place, result, place);
}

}  // namespace duckdb
