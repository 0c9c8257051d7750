#include "sql/pushdown/partial_aggregates.h"

#include <cmath>

#include "query/scan/spread.h"

namespace weir {
namespace {

using namespace duckdb;

struct Totals {
  double sum;
  int64_t count;
  bool took_infinity;  // or NaN
};

double checked_sum(const Totals& totals) {
  if (std::isfinite(totals.sum) || totals.took_infinity) return totals.sum;
  throw OutOfRangeException("the sum is beyond what a DOUBLE holds: scale the values down first");
}

struct AddTotals {
  static bool IgnoreNull() { return true; }
  template <class State>
  static void Initialize(State& totals) {
    totals = {};
  }
  template <class State, class Operation>
  static void Combine(const State& from, State& to, AggregateInputData&) {
    to.sum += from.sum;
    to.count += from.count;
    to.took_infinity |= from.took_infinity;
  }
};

struct CountOfCounts : AddTotals {
  template <class Input, class State, class Self>
  static void Operation(State& totals, const Input& count, AggregateUnaryInput&) {
    totals.count += count;
  }
  template <class Input, class State, class Self>
  static void ConstantOperation(State& totals, const Input& count, AggregateUnaryInput&,
                                idx_t rows) {
    totals.count += count * static_cast<int64_t>(rows);
  }
  template <class Output, class State>
  static void Finalize(State& totals, Output& out, AggregateFinalizeData&) {
    out = totals.count;
  }
};

struct MeanOfSums : AddTotals {
  template <class Sum, class Count, class State, class Self>
  static void Operation(State& totals, const Sum& sum, const Count& count, AggregateBinaryInput&) {
    totals.sum += sum;
    totals.count += count;
  }
  template <class Output, class State>
  static void Finalize(State& totals, Output& out, AggregateFinalizeData& data) {
    if (totals.count == 0) return data.ReturnNull();
    out = checked_sum(totals) / static_cast<double>(totals.count);
  }
};

// Samples are finite, so a partial sum that is not has overflowed.
template <bool kOfSums>
struct Sum : AddTotals {
  template <class Input, class State, class Self>
  static void Operation(State& totals, const Input& value, AggregateUnaryInput& input) {
    ConstantOperation<Input, State, Self>(totals, value, input, 1);
  }
  template <class Input, class State, class Self>
  static void ConstantOperation(State& totals, const Input& value, AggregateUnaryInput&,
                                idx_t rows) {
    totals.sum += value * static_cast<double>(rows);
    totals.count += static_cast<int64_t>(rows);
    totals.took_infinity |= !kOfSums && !std::isfinite(value);
  }
  template <class Output, class State>
  static void Finalize(State& totals, Output& out, AggregateFinalizeData& data) {
    if (totals.count == 0) return data.ReturnNull();
    out = checked_sum(totals);
  }
};

struct Mean : Sum<false> {
  template <class Output, class State>
  static void Finalize(State& totals, Output& out, AggregateFinalizeData& data) {
    MeanOfSums::Finalize(totals, out, data);
  }
};

template <class Kind>
AggregateFunction of_doubles(const char* name) {
  auto function = AggregateFunction::UnaryAggregate<Totals, double, double, Kind>(
      LogicalType::DOUBLE, LogicalType::DOUBLE);
  function.name = name;
  return function;
}

template <bool kOfSample, bool kRoot>
struct Variance {
  template <class State>
  static void Initialize(State& spread) {
    spread = {};
  }
  template <class State, class Operation>
  static void Combine(const State& from, State& to, AggregateInputData&) {
    to.add(from);
  }
  template <class Output, class State>
  static void Finalize(State& spread, Output& out, AggregateFinalizeData& data) {
    const uint64_t lost = kOfSample ? 1 : 0;
    if (spread.count <= lost) return data.ReturnNull();
    out = spread.squares / static_cast<double>(spread.count - lost);
    if (!std::isfinite(out)) throw OutOfRangeException("the variance is out of range");
    if (kRoot) out = std::sqrt(out);
  }
};

// Of a vector without NULLs.
template <class T>
class Cells {
 public:
  Cells(Vector& vector, idx_t rows) { vector.ToUnifiedFormat(rows, format_); }
  T operator[](idx_t row) const {
    return UnifiedVectorFormat::GetData<T>(format_)[format_.sel->get_index(row)];
  }

 private:
  UnifiedVectorFormat format_;
};

void add_spreads(Vector* inputs, AggregateInputData&, idx_t, Vector& states, idx_t rows) {
  const Cells<int64_t> count(inputs[0], rows);
  const Cells<double> mean(inputs[1], rows);
  const Cells<double> squares(inputs[2], rows);
  const Cells<Spread*> state(states, rows);
  for (idx_t row = 0; row < rows; ++row) {
    state[row]->add({static_cast<uint64_t>(count[row]), mean[row], squares[row]});
  }
}

template <bool kOfSample, bool kRoot>
AggregateFunction variance() {
  using Kind = Variance<kOfSample, kRoot>;
  return {kRoot ? "deviation_of_spreads" : "variance_of_spreads",
          {LogicalType::BIGINT, LogicalType::DOUBLE, LogicalType::DOUBLE},
          LogicalType::DOUBLE,
          AggregateFunction::StateSize<Spread>,
          AggregateFunction::StateInitialize<Spread, Kind>,
          add_spreads,
          AggregateFunction::StateCombine<Spread, Kind>,
          AggregateFunction::StateFinalize<Spread, double, Kind>,
          FunctionNullHandling::DEFAULT_NULL_HANDLING};
}

}  // namespace

AggregateFunction count_of_counts() {
  auto function = AggregateFunction::UnaryAggregate<Totals, int64_t, int64_t, CountOfCounts>(
      LogicalType::BIGINT, LogicalType::BIGINT, FunctionNullHandling::SPECIAL_HANDLING);
  function.name = "count_of_counts";
  return function;
}

AggregateFunction sum_of_sums() { return of_doubles<Sum<true>>("sum_of_sums"); }
AggregateFunction sum_of_doubles(const char* name) { return of_doubles<Sum<false>>(name); }
AggregateFunction mean_of_doubles(const char* name) { return of_doubles<Mean>(name); }

AggregateFunction mean_of_sums() {
  auto function = AggregateFunction::BinaryAggregate<Totals, double, int64_t, double, MeanOfSums>(
      LogicalType::DOUBLE, LogicalType::BIGINT, LogicalType::DOUBLE);
  function.name = "mean_of_sums";
  return function;
}

std::optional<AggregateFunction> variance_of_spreads(const std::string& name) {
  if (name == "stddev" || name == "stddev_samp") return variance<true, true>();
  if (name == "variance" || name == "var_samp") return variance<true, false>();
  if (name == "stddev_pop") return variance<false, true>();
  if (name == "var_pop") return variance<false, false>();
  return {};
}

}  // namespace weir
