#include "sql/pushdown/series_window.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <numeric>
#include <span>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// A series has at most one sample for each nanosecond.
constexpr size_t kPeersMax = 1000;
static_assert(kPeersMax <= WindowReach::kRowsMax);

const BoundWindowExpression& call_at(const PhysicalWindow& window, size_t index) {
  return window.select_list[index]->Cast<BoundWindowExpression>();
}

// One thread's rows. Most go out in the chunk in which they came, with no column copied. Only the
// last few of each chunk wait, if a call must see the rows after them.
class Stream final : public StandIn::Work {
 public:
  Stream(ClientContext& context, const PhysicalWindow& window, std::span<const WindowReach> reaches)
      : hasher_(context, call_at(window, 0).partitions) {
    for (size_t index = 0; const WindowReach& reach : reaches) {
      behind_ = std::max(behind_, reach.rows_behind());
      ahead_ = std::max(ahead_, reach.rows_ahead());
      if (reach.through_peers)
        time_column_ = column_of(*call_at(window, index).orders[0].expression);
      ++index;
    }
    const size_t waiting_max = std::max(ahead_, time_column_ ? kPeersMax : 0);
    for (const WindowReach& reach : reaches) {
      calls_.push_back(WindowCall::of(context, call_at(window, calls_.size()), reach,
                                      behind_ + waiting_max + STANDARD_VECTOR_SIZE));
    }
    if (waiting_max == 0) return;
    for (DataChunk& chunk : waiting_) chunk.Initialize(context, window.children[0].get().types);
  }

  bool pass(DataChunk& input, DataChunk& output) override {
    if (!std::exchange(is_amid_input_, false)) {
      take(input);
      waiting_given_ = std::min<size_t>(waiting().size(), ready_ - given_);
      if (waiting_given_ > 0) {
        give(waiting(), waiting_given_, output);
        return is_amid_input_ = true;
      }
    }
    const size_t count = ready_ - given_;
    give(input, count, output);
    if (waiting().ColumnCount() > 0) keep_waiting(input, count);
    return false;
  }

  bool finish(DataChunk& output) override {
    give(waiting(), rows_.size() - given_, output);
    return false;
  }

 private:
  DataChunk& waiting() { return waiting_[side_]; }

  void take(DataChunk& input) {
    const size_t dropped = given_ - std::min(given_, behind_);
    given_ -= dropped;
    rows_.number.erase(rows_.number.begin(), rows_.number.begin() + dropped);
    number_rows(input);
    const size_t size = rows_.size();
    ready_ = size - std::min(size, ahead_);
    if (ahead_ > 0) {
      find_ends(rows_.last_of_series, [&](size_t row) { return rows_.number[row] == 0; });
    }
    if (time_column_) find_peers(dropped, input);
    ready_ = std::max(ready_, given_);
    for (const auto& call : calls_) call->take(dropped, input, rows_);
  }

  void number_rows(DataChunk& input) {
    int64_t next = rows_.number.empty() ? 0 : rows_.number.back() + 1;
    rows_.number.resize(rows_.size() + input.size());
    const std::span numbers = std::span(rows_.number).last(input.size());
    Vector& hashed = hasher_.hash(input);
    const hash_t* hashes = FlatVector::GetData<hash_t>(hashed);
    if (hashed.GetVectorType() == VectorType::CONSTANT_VECTOR) {
      if (std::exchange(series_, hashes[0]) != hashes[0]) next = 0;
      return std::iota(numbers.begin(), numbers.end(), next);
    }
    for (size_t row = 0; row < numbers.size(); ++row) {
      if (std::exchange(series_, hashes[row]) != hashes[row]) next = 0;
      numbers[row] = next++;
    }
  }

  // For each row yet to be given: the last one before the next that `begins` something.
  template <class Begins>
  void find_ends(std::vector<uint32_t>& ends, Begins begins) {
    ends.resize(rows_.size());
    for (size_t row = rows_.size(), end = row - 1; row-- > given_;) {
      ends[row] = end;
      if (begins(row)) end = row - 1;
    }
  }

  // The next chunk may have more peers of the last row, so those all wait.
  void find_peers(size_t dropped, DataChunk& input) {
    times_.erase(times_.begin(), times_.begin() + dropped);
    UnifiedVectorFormat column;
    input.data[*time_column_].ToUnifiedFormat(input.size(), column);
    const auto* times = UnifiedVectorFormat::GetData<timestamp_tz_t>(column);
    for (size_t row = 0; row < input.size(); ++row) {
      times_.push_back(times[column.sel->get_index(row)].value);
    }
    find_ends(rows_.last_peer, [&](size_t row) {
      return row == 0 || rows_.number[row] == 0 || times_[row] != times_[row - 1];
    });
    while (ready_ > given_ && rows_.last_peer[ready_ - 1] == rows_.size() - 1) --ready_;
  }

  // The first `count` rows of `chunk` are the next to be given.
  void give(DataChunk& chunk, size_t count, DataChunk& output) {
    if (count == 0) return;
    size_t column = 0;
    for (const Vector& given : chunk.data) output.data[column++].Reference(given);
    for (const auto& call : calls_) call->give(rows_, given_, count, output.data[column++]);
    output.SetCardinality(count);
    given_ += count;
  }

  void keep_waiting(const DataChunk& input, size_t input_given) {
    const DataChunk& before = waiting();
    side_ ^= 1;
    waiting().Reset();
    const auto add = [&](const DataChunk& chunk, size_t first) {
      for (size_t column = 0; first < chunk.size() && column < chunk.ColumnCount(); ++column) {
        VectorOperations::Copy(chunk.data[column], waiting().data[column], chunk.size(), first,
                               waiting().size());
      }
      waiting().SetCardinality(waiting().size() + chunk.size() - first);
    };
    add(before, waiting_given_);
    add(input, input_given);
  }

  PartitionHasher hasher_;
  size_t behind_ = 0;
  size_t ahead_ = 0;
  std::optional<size_t> time_column_;  // if some call needs a row's peers
  std::vector<std::unique_ptr<WindowCall>> calls_;

  WindowRows rows_;
  std::vector<int64_t> times_;
  hash_t series_ = 0;                 // of the last row
  size_t given_ = 0;                  // so many of the rows have gone out
  size_t ready_ = 0;                  // so many need no later row
  std::array<DataChunk, 2> waiting_;  // the rows of earlier chunks from `given_` on, and a spare
  size_t side_ = 0;
  size_t waiting_given_ = 0;
  bool is_amid_input_ = false;
};

}  // namespace

PartitionHasher::PartitionHasher(ClientContext& context, const vector<ExpressionPtr>& keys)
    : executor_(context, keys) {
  vector<LogicalType> types;
  for (const ExpressionPtr& key : keys) types.push_back(key->return_type);
  if (!types.empty()) keys_.Initialize(context, types);
  hashes_.Initialize(context, {LogicalType::HASH});
}

Vector& PartitionHasher::hash(DataChunk& rows) {
  hashes_.Reset();
  Vector& hashes = hashes_.data[0];
  if (keys_.data.empty()) {
    hashes.Reference(Value::HASH(0));
    return hashes;
  }
  keys_.Reset();
  executor_.Execute(rows, keys_);
  keys_.Hash(hashes);
  if (hashes.GetVectorType() != VectorType::CONSTANT_VECTOR) hashes.Flatten(rows.size());
  return hashes;
}

SeriesWindow::SeriesWindow(PhysicalPlan& plan, PhysicalWindow& replaced,
                           std::vector<WindowReach> reaches)
    : StandIn(plan, replaced), replaced_(replaced), reaches_(std::move(reaches)) {}

unique_ptr<OperatorState> SeriesWindow::GetOperatorState(ExecutionContext& context) const {
  return make_uniq<Stream>(context.client, replaced_, reaches_);
}

}  // namespace weir
