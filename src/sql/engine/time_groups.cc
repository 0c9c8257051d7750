#include "sql/engine/time_groups.h"

#include <absl/container/flat_hash_map.h>

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <span>

#include "sql/tables/expressions.h"
#include "store/common/gallop.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr size_t kShelfGroups = STANDARD_VECTOR_SIZE;

// Numbers the times of one part. Each series brings its own in order, and they are mostly the same.
class TimeNumbers {
 public:
  size_t number_of(int64_t time) {
    if (next_ < times_.size() && times_[next_] == time) return next_++;
    if (times_.size() == sorted_ && (times_.empty() || time > times_.back())) {
      times_.push_back(time);
      return sorted_++;
    }
    const bool goes_on = next_ > 0 && next_ <= sorted_ && times_[next_ - 1] < time;
    next_ = gallop(times_, goes_on ? next_ : 0, sorted_, time);
    if (next_ < sorted_ && times_[next_] == time) return next_++;
    const auto [entry, is_new] = others_.try_emplace(time, times_.size());
    if (is_new) times_.push_back(time);
    return entry->second;
  }

  const std::vector<int64_t>& times() const { return times_; }

  void clear() {
    times_.clear();
    others_.clear();
    sorted_ = next_ = 0;
  }

 private:
  std::vector<int64_t> times_;  // by number
  size_t sorted_ = 0;           // so many at the start
  absl::flat_hash_map<int64_t, size_t> others_;
  size_t next_ = 0;
};

// The groups of the part that one thread is reading.
class Groups final : public StandIn::Work {
 public:
  Groups(ClientContext& context, const PhysicalHashAggregate& aggregate,
         const std::vector<int64_t>& cuts)
      : cuts_(cuts),
        time_column_(*TimeGroups::group_column(aggregate)),
        allocator_(BufferAllocator::Get(context)),
        arena_(allocator_) {
    for (const ExpressionPtr& expression : aggregate.grouped_aggregate_data.aggregates) {
      const auto& bound = expression->Cast<BoundAggregateExpression>();
      Call& call = calls_.emplace_back(&bound, group_bytes_);
      if (bound.filter) call.filter_column = aggregate.filter_indexes.at(bound.filter.get());
      group_bytes_ += AlignValue(bound.function.state_size(bound.function));
    }
  }
  Groups(const Groups&) = delete;
  ~Groups() override { clear(); }

  bool pass(DataChunk& input, DataChunk& output) override { return !add(input) && give(output); }
  bool finish(DataChunk& output) override { return give(output); }

 private:
  // False, with nothing done, if the rows are of another part.
  bool add(DataChunk& input) {
    input.data[time_column_].Flatten(input.size());
    const std::span times(FlatVector::GetData<int64_t>(input.data[time_column_]), input.size());
    const auto part = std::ranges::upper_bound(cuts_, times[0]) - cuts_.begin();
    if (part != part_ && given_ < count_) return false;
    if (std::exchange(part_, part) != part) clear();
    for (size_t row = 0; row < times.size(); ++row) {
      const size_t number = numbers_.number_of(times[row]);
      if (number == count_) begin_group();
      groups_of_rows_[row] = group(number);
    }
    for (const Call& call : calls_) update(call, input);
    return true;
  }

  // False if none is left.
  bool give(DataChunk& output) {
    const size_t count = std::min(count_ - given_, kShelfGroups);
    if (count == 0) return false;
    std::copy_n(&numbers_.times()[given_], count, FlatVector::GetData<int64_t>(output.data[0]));
    for (size_t column = 1; const Call& call : calls_) {
      AggregateInputData data(call.bound->bind_info.get(), arena_);
      call.bound->function.finalize(states_from(call, given_, count), data, output.data[column++],
                                    count, 0);
    }
    output.SetCardinality(count);
    given_ += count;
    return true;
  }

  struct Call {
    const BoundAggregateExpression* bound;
    size_t offset;  // of its state in a group
    std::optional<size_t> filter_column;
  };

  data_ptr_t group(size_t number) {
    return shelves_[number / kShelfGroups].get() + number % kShelfGroups * group_bytes_;
  }

  void begin_group() {
    if (count_ == shelves_.size() * kShelfGroups)
      shelves_.push_back(allocator_.Allocate(kShelfGroups * group_bytes_));
    for (const Call& call : calls_)
      call.bound->function.initialize(call.bound->function, group(count_) + call.offset);
    ++count_;
  }

  Vector& states_from(const Call& call, size_t first, size_t count) {
    auto* states = FlatVector::GetData<data_ptr_t>(states_);
    for (size_t index = 0; index < count; ++index)
      states[index] = group(first + index) + call.offset;
    return states_;
  }

  size_t choose_rows(Vector& filter, size_t rows) {
    UnifiedVectorFormat cells;
    filter.ToUnifiedFormat(rows, cells);
    const auto passes = [&](size_t row) {
      const idx_t cell = cells.sel->get_index(row);
      return cells.validity.RowIsValid(cell) && UnifiedVectorFormat::GetData<bool>(cells)[cell];
    };
    if (filter.GetVectorType() == VectorType::CONSTANT_VECTOR) return passes(0) ? rows : 0;
    size_t count = 0;
    for (size_t row = 0; row < rows; ++row) {
      if (passes(row)) chosen_.set_index(count++, row);
    }
    return count;
  }

  void update(const Call& call, DataChunk& input) {
    const size_t count = call.filter_column
                             ? choose_rows(input.data[*call.filter_column], input.size())
                             : input.size();
    if (count == 0) return;
    const bool takes_all = count == input.size();
    std::vector<Vector> arguments;
    arguments.reserve(call.bound->children.size());
    for (const ExpressionPtr& child : call.bound->children) {
      Vector& argument = arguments.emplace_back(input.data[*column_of(*child)]);
      if (!takes_all) argument.Slice(chosen_, count);
    }
    auto* states = FlatVector::GetData<data_ptr_t>(states_);
    for (size_t index = 0; index < count; ++index) {
      states[index] = groups_of_rows_[takes_all ? index : chosen_.get_index(index)] + call.offset;
    }
    AggregateInputData data(call.bound->bind_info.get(), arena_);
    call.bound->function.update(arguments.data(), data, arguments.size(), states_, count);
  }

  void clear() {
    for (const Call& call : calls_) {
      AggregateInputData data(call.bound->bind_info.get(), arena_);
      const auto destroy = call.bound->function.destructor;
      for (size_t first = 0; first < count_ && destroy != nullptr; first += kShelfGroups) {
        const size_t count = std::min(count_ - first, kShelfGroups);
        destroy(states_from(call, first, count), data, count);
      }
    }
    numbers_.clear();
    arena_.Reset();
    count_ = given_ = 0;
  }

  const std::vector<int64_t>& cuts_;
  const size_t time_column_;
  std::vector<Call> calls_;
  size_t group_bytes_ = 0;
  Allocator& allocator_;
  ArenaAllocator arena_;
  std::vector<AllocatedData> shelves_;
  TimeNumbers numbers_;
  ptrdiff_t part_ = 0;
  size_t count_ = 0;
  size_t given_ = 0;
  std::array<data_ptr_t, STANDARD_VECTOR_SIZE> groups_of_rows_{};
  SelectionVector chosen_{STANDARD_VECTOR_SIZE};
  Vector states_{LogicalType::POINTER};
};

}  // namespace

std::optional<size_t> TimeGroups::group_column(const PhysicalOperator& step) {
  if (step.type != PhysicalOperatorType::HASH_GROUP_BY) return {};
  const auto& aggregate = step.Cast<PhysicalHashAggregate>();
  const GroupedAggregateData& parts = aggregate.grouped_aggregate_data;
  const bool is_plain = !aggregate.distinct_collection_info &&
                        aggregate.grouping_sets.size() == 1 &&
                        aggregate.grouping_sets[0].size() == 1 && parts.groups.size() == 1 &&
                        parts.grouping_functions.empty() && !parts.aggregates.empty();
  return is_plain ? column_of(*parts.groups[0]) : std::nullopt;
}

TimeGroups::TimeGroups(PhysicalPlan& plan, PhysicalHashAggregate& replaced)
    : StandIn(plan, replaced), replaced_(replaced) {}

void TimeGroups::set_cuts(std::vector<int64_t> cuts_ns) {
  cuts_ = std::move(cuts_ns);
  if (types[0] == LogicalType::BIGINT) return;
  for (int64_t& cut : cuts_) cut /= 1000;
}

unique_ptr<OperatorState> TimeGroups::GetOperatorState(ExecutionContext& context) const {
  return make_uniq<Groups>(context.client, replaced_, cuts_);
}

}  // namespace weir
