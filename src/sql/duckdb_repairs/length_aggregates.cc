#include "sql/duckdb_repairs/length_aggregates.h"

#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "sql/duckdb_repairs/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

struct Sums {
  int64_t count;
  int64_t months;
  int64_t days;
  hugeint_t micros;
};

// NOLINTBEGIN(readability-identifier-naming): DuckDB chooses these names
struct Mean {
  static bool IgnoreNull() { return true; }
  static void Initialize(Sums& sums) { sums = {0, 0, 0, 0}; }

  template <class, class, class>
  static void ConstantOperation(Sums& sums, const interval_t& length, AggregateUnaryInput&,
                                idx_t count) {
    const auto times = static_cast<int64_t>(count);
    add({times, length.months * times, length.days * times, hugeint_t(length.micros) * times},
        sums);
  }
  template <class, class, class>
  static void Operation(Sums& sums, const interval_t& length, AggregateUnaryInput&) {
    add({1, length.months, length.days, length.micros}, sums);
  }
  template <class, class>
  static void Combine(const Sums& part, Sums& sums, AggregateInputData&) {
    add(part, sums);
  }

  template <class, class>
  static void Finalize(Sums& sums, interval_t& mean, AggregateFinalizeData& out) {
    if (sums.count == 0) return out.ReturnNull();
    mean = of(sums);
  }

  // What is left of the months goes to the days, and what is left of those to the microseconds.
  static interval_t of(const Sums& sums) {
    const int64_t days = sums.days + sums.months % sums.count * Interval::DAYS_PER_MONTH;
    const hugeint_t micros = sums.micros + hugeint_t(days % sums.count) * Interval::MICROS_PER_DAY;
    const int64_t half = micros < 0 ? -sums.count / 2 : sums.count / 2;
    return {NumericCast<int32_t>(sums.months / sums.count), NumericCast<int32_t>(days / sums.count),
            Hugeint::Cast<int64_t>((micros + half) / sums.count)};
  }

  static void add(const Sums& part, Sums& sums) {
    sums = {sums.count + part.count, sums.months + part.months, sums.days + part.days,
            sums.micros + part.micros};
  }
};
// NOLINTEND(readability-identifier-naming)

void put_mean_of_middle(const Value& middle, Vector& result, idx_t row) {
  if (middle.IsNull()) return result.SetValue(row, Value(LogicalType::INTERVAL));
  Sums sums{0, 0, 0, 0};
  for (const Value& each : ListValue::GetChildren(middle)) {
    const interval_t length = IntervalValue::Get(each);
    Mean::add({1, length.months, length.days, length.micros}, sums);
  }
  result.SetValue(row, Value::INTERVAL(Mean::of(sums)));
}

}  // namespace

AggregateFunction mean_of_intervals(const char* name) {
  AggregateFunction mean = AggregateFunction::UnaryAggregate<Sums, interval_t, interval_t, Mean>(
      LogicalType::INTERVAL, LogicalType::INTERVAL);
  mean.name = name;
  return mean;
}

unique_ptr<FunctionData> bind_median_of_intervals(ClientContext& context,
                                                  AggregateFunction& function,
                                                  vector<unique_ptr<Expression>>& arguments,
                                                  const AggregateFunction& quantiles) {
  // Of an odd number, both are the one in the middle.
  arguments.push_back(make_uniq<BoundConstantExpression>(
      Value::LIST({Value::DOUBLE(0.5), Value::DOUBLE(0.5 + 1e-12)})));
  function = quantiles;
  unique_ptr<FunctionData> bound = quantiles.bind(context, function, arguments);
  static const AggregateFunction kMiddle = function;
  function.name = "median";
  function.return_type = LogicalType::INTERVAL;
  forbid_copies(function);
  function.finalize = [](Vector& states, AggregateInputData& input, Vector& result, idx_t count,
                         idx_t offset) {
    Vector middles(kMiddle.return_type, count);
    kMiddle.finalize(states, input, middles, count, 0);
    for (idx_t row = 0; row < count; ++row) {
      put_mean_of_middle(middles.GetValue(row), result, offset + row);
    }
  };
  function.window = [](AggregateInputData& input, const WindowPartitionInput& partition,
                       const_data_ptr_t shared, data_ptr_t own, const SubFrames& frames,
                       Vector& result, idx_t row) {
    Vector middle(kMiddle.return_type, 1);
    kMiddle.window(input, partition, shared, own, frames, middle, 0);
    put_mean_of_middle(middle.GetValue(0), result, row);
  };
  return bound;
}

}  // namespace weir
