#include "sql/pushdown/window_calls.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <set>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

std::optional<int64_t> rows_in(const Expression& distance) {
  const Value* value = constant_of(distance);
  if (value == nullptr || value->type() != LogicalType::BIGINT) return {};
  const auto rows = value->GetValue<int64_t>();
  return rows >= 0 && rows <= WindowReach::kRowsMax ? std::optional(rows) : std::nullopt;
}

std::optional<WindowReach> reach_of_neighbour(const BoundWindowExpression& call) {
  const std::optional<int64_t> rows = call.offset_expr ? rows_in(*call.offset_expr) : 1;
  const bool has_plain_default =
      !call.default_expr ||
      (call.default_expr->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT &&
       call.default_expr->return_type == call.return_type);
  if (!rows || !has_plain_default || call.children[0]->return_type != call.return_type) return {};
  const int64_t offset = call.GetExpressionType() == ExpressionType::WINDOW_LAG ? -*rows : *rows;
  return WindowReach{offset, offset};
}

// The states of these are plain bytes, and may be combined in any order.
bool has_plain_states(const BoundWindowExpression& call) {
  static const std::set<std::string, std::less<>> kNames{
      "avg", "bool_and", "bool_or",  "count",   "count_if",   "count_star",
      "max", "mean",     "min",      "stddev",  "stddev_pop", "stddev_samp",
      "sum", "var_pop",  "var_samp", "variance"};
  return kNames.contains(call.aggregate->name) && call.aggregate->destructor == nullptr &&
         TypeIsConstantSize(call.return_type.InternalType());
}

std::optional<WindowReach> reach_of_frame(const BoundWindowExpression& call, bool has_peers) {
  using enum WindowBoundary;
  WindowReach reach{.through_peers = has_peers && call.end == CURRENT_ROW_RANGE};
  if (call.start != UNBOUNDED_PRECEDING) {
    const std::optional<int64_t> rows = call.start == CURRENT_ROW_ROWS ? 0
                                        : call.start == EXPR_PRECEDING_ROWS
                                            ? rows_in(*call.start_expr)
                                            : std::nullopt;
    if (!rows) return {};
    reach.first = -*rows;
  }
  if (call.end == CURRENT_ROW_ROWS || call.end == CURRENT_ROW_RANGE) return reach;
  if (call.end != EXPR_PRECEDING_ROWS && call.end != EXPR_FOLLOWING_ROWS) return {};
  const std::optional<int64_t> rows = rows_in(*call.end_expr);
  if (!rows) return {};
  reach.last = call.end == EXPR_PRECEDING_ROWS ? -*rows : *rows;
  return reach.first <= reach.last ? std::optional(reach) : std::nullopt;
}

class RowNumber final : public WindowCall {
 public:
  void take(size_t /*dropped*/, DataChunk& /*input*/, const WindowRows& /*rows*/) override {}

  void give(const WindowRows& rows, size_t first, size_t count, Vector& out) override {
    auto* numbers = FlatVector::GetData<int64_t>(out);
    for (size_t row = 0; row < count; ++row) numbers[row] = rows.number[first + row] + 1;
  }
};

// `lag` and `lead`.
class Neighbour final : public WindowCall {
 public:
  Neighbour(ClientContext& context, const BoundWindowExpression& call, int64_t offset,
            size_t capacity)
      : argument_(context, *call.children[0]),
        otherwise_(call.default_expr ? call.default_expr->Cast<BoundConstantExpression>().value
                                     : Value(call.return_type)),
        offset_(offset) {
    fresh_.Initialize(context, {call.return_type});
    for (DataChunk& values : values_) values.Initialize(context, {call.return_type}, 1 + capacity);
  }

  // The values move to the other chunk, which frees the texts of those that have gone.
  void take(size_t dropped, DataChunk& input, const WindowRows& rows) override {
    const size_t kept = rows.size() - input.size();
    const Vector& before = values_[side_].data[0];
    values_[side_ ^= 1].Reset();
    Vector& values = values_[side_].data[0];
    values.SetValue(0, otherwise_);
    if (kept > 0) VectorOperations::Copy(before, values, 1 + dropped + kept, 1 + dropped, 1);
    fresh_.Reset();
    argument_.Execute(input, fresh_);
    VectorOperations::Copy(fresh_.data[0], values, input.size(), 0, 1 + kept);
  }

  void give(const WindowRows& rows, size_t first, size_t count, Vector& out) override {
    for (size_t row = first; row < first + count; ++row) {
      const size_t other = row + offset_;
      const bool exists =
          offset_ > 0 ? other <= rows.last_of_series[row] : rows.number[row] + offset_ >= 0;
      picks_.set_index(row - first, exists ? 1 + other : 0);
    }
    VectorOperations::Copy(values_[side_].data[0], out, picks_, count, 0, 0);
  }

 private:
  ExpressionExecutor argument_;
  Value otherwise_;
  int64_t offset_;
  DataChunk fresh_;
  std::array<DataChunk, 2> values_;  // `otherwise_`, and then a value for each row
  size_t side_ = 0;
  SelectionVector picks_{STANDARD_VECTOR_SIZE};
};

// States of one of DuckDB's aggregates, side by side.
class States {
 public:
  explicit States(const AggregateFunction& function)
      : empty_(AlignValue(function.state_size(function)) / sizeof(uint64_t)) {
    function.initialize(function, data_ptr_cast(empty_.data()));
  }

  data_ptr_t operator[](size_t index) { return data_ptr_cast(&words_[index * empty_.size()]); }

  // Drops the first `dropped`, and adds empty ones until there are `count`.
  void shift(size_t dropped, size_t count) {
    words_.erase(words_.begin(), words_.begin() + dropped * empty_.size());
    const size_t kept = words_.size();
    words_.resize(count * empty_.size());
    if (kept == words_.size()) return;
    std::ranges::copy(empty_, &words_[kept]);
    for (size_t done = empty_.size(); kept + done < words_.size(); done *= 2) {
      std::copy_n(&words_[kept], std::min(done, words_.size() - kept - done), &words_[kept + done]);
    }
  }
  void renew(size_t count) { shift(words_.size() / empty_.size(), count); }

 private:
  std::vector<uint64_t> empty_;
  std::vector<uint64_t> words_;
};

// Each row gets a state of its own, and a frame's state is combined from those. DuckDB combines a
// list of pairs from first to last, so one call can pass a sum on from each row to the next.
class Frame final : public WindowCall {
 public:
  Frame(ClientContext& context, const BoundWindowExpression& call, WindowReach reach)
      : function_(*call.aggregate),
        reach_(reach),
        arena_(BufferAllocator::Get(context)),
        data_(call.bind_info.get(), arena_),
        arguments_(context, call.children),
        own_(function_),
        from_start_(function_),
        to_end_(function_),
        frames_(function_) {
    vector<LogicalType> types;
    for (const ExpressionPtr& child : call.children) types.push_back(child->return_type);
    if (!types.empty()) fresh_.Initialize(context, types);
    if (call.filter_expr) filter_.emplace(context, *call.filter_expr);
  }

  void take(size_t dropped, DataChunk& input, const WindowRows& rows) override {
    const size_t kept = rows.size() - input.size();
    own_.shift(dropped, rows.size());
    size_t count = input.size();
    if (!fresh_.data.empty()) {
      fresh_.Reset();
      arguments_.Execute(input, fresh_);
    }
    if (filter_) fresh_.Slice(passing_, count = filter_->SelectExpression(input, passing_));
    auto* states = FlatVector::GetData<data_ptr_t>(states_);
    for (size_t row = 0; row < count; ++row)
      states[row] = own_[kept + (filter_ ? passing_[row] : row)];
    function_.update(fresh_.data.data(), data_, fresh_.ColumnCount(), states_, count);
    reach_.first ? sum_blocks(rows) : sum_from_start_of_series(rows, kept);
  }

  void give(const WindowRows& rows, size_t first, size_t count, Vector& out) override {
    frames_.renew(reach_.first ? count : 1);
    auto* states = FlatVector::GetData<data_ptr_t>(states_);
    for (size_t row = first; row < first + count; ++row) {
      data_ptr_t& state = states[row - first] = frames_[reach_.first ? row - first : 0];
      if (rows.number[row] + reach_.last < 0) continue;
      const size_t last = reach_.through_peers ? rows.last_peer[row]
                          : reach_.last > 0
                              ? std::min<size_t>(row + reach_.last, rows.last_of_series[row])
                              : row + reach_.last;
      if (reach_.first) {
        add_rows(row - std::min(-*reach_.first, rows.number[row]), last, state);
      } else {
        state = own_[last];
      }
    }
    combine();
    function_.finalize(states_, data_, out, count, 0);
  }

 private:
  void add(data_ptr_t source, data_ptr_t target) {
    sources_.push_back(source);
    targets_.push_back(target);
  }

  void combine() {
    Vector sources(LogicalType::POINTER, data_ptr_cast(sources_.data()));
    Vector targets(LogicalType::POINTER, data_ptr_cast(targets_.data()));
    function_.combine(sources, targets, data_, sources_.size());
    sources_.clear();
    targets_.clear();
  }

  void sum_from_start_of_series(const WindowRows& rows, size_t first) {
    for (size_t row = first; row < rows.size(); ++row) {
      if (rows.number[row] > 0) add(own_[row - 1], own_[row]);
    }
    combine();
  }

  // A series is cut into blocks as long as the frame. Any frame is then the end of one block and
  // the start of the next, so it costs the same however long it is, and nothing is subtracted.
  void sum_blocks(const WindowRows& rows) {
    const int64_t length = reach_.last - *reach_.first + 1;
    places_.resize(rows.size());
    places_[0] = rows.number[0] % length;
    for (size_t row = 1; row < rows.size(); ++row) {
      const bool begins = rows.number[row] == 0 || places_[row - 1] + 1 == length;
      places_[row] = begins ? 0 : places_[row - 1] + 1;
    }
    from_start_ = to_end_ = own_;
    for (size_t row = 1; row < rows.size(); ++row) {
      if (places_[row] > 0) add(from_start_[row - 1], from_start_[row]);
    }
    for (size_t row = rows.size() - 1; row > 0; --row) {
      if (places_[row] > 0) add(to_end_[row], to_end_[row - 1]);
    }
    combine();
  }

  // A frame that ends within the block in which it begins is at the start or end of its series.
  void add_rows(size_t first, size_t last, data_ptr_t frame) {
    if (places_[first] > 0) add(to_end_[first], frame);
    if (std::cmp_less_equal(places_[last], last - first)) add(from_start_[last], frame);
  }

  const AggregateFunction& function_;
  const WindowReach reach_;
  ArenaAllocator arena_;
  AggregateInputData data_;
  ExpressionExecutor arguments_;
  DataChunk fresh_;
  std::optional<ExpressionExecutor> filter_;
  SelectionVector passing_{STANDARD_VECTOR_SIZE};
  States own_;  // of each row; in a running frame, with all earlier ones of its series
  std::vector<int64_t> places_;  // of each row in its block
  States from_start_;            // of its block through each row
  States to_end_;
  States frames_;
  Vector states_{LogicalType::POINTER};
  std::vector<data_ptr_t> sources_;
  std::vector<data_ptr_t> targets_;
};

}  // namespace

std::optional<WindowReach> reach_of(const BoundWindowExpression& call, bool has_peers) {
  if (call.ignore_nulls || call.distinct || !call.arg_orders.empty() ||
      call.exclude_clause != WindowExcludeMode::NO_OTHER) {
    return {};
  }
  switch (call.GetExpressionType()) {
    case ExpressionType::WINDOW_ROW_NUMBER:
      return WindowReach{0, 0};
    case ExpressionType::WINDOW_LAG:
    case ExpressionType::WINDOW_LEAD:
      return reach_of_neighbour(call);
    case ExpressionType::WINDOW_AGGREGATE:
      return has_plain_states(call) ? reach_of_frame(call, has_peers) : std::nullopt;
    default:
      return {};
  }
}

std::unique_ptr<WindowCall> WindowCall::of(ClientContext& context,
                                           const BoundWindowExpression& call, WindowReach reach,
                                           size_t capacity) {
  if (call.aggregate) return std::make_unique<Frame>(context, call, reach);
  if (call.children.empty()) return std::make_unique<RowNumber>();
  return std::make_unique<Neighbour>(context, call, reach.last, capacity);
}

}  // namespace weir
