#include "sql/engine/length_aggregates.h"

#include <algorithm>

#include "sql/engine/intervals.h"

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

  // What is left of the months goes to the days, and what is left of those to the microseconds.
  template <class, class>
  static void Finalize(Sums& sums, interval_t& mean, AggregateFinalizeData& out) {
    if (sums.count == 0) return out.ReturnNull();
    const int64_t days = sums.days + sums.months % sums.count * Interval::DAYS_PER_MONTH;
    const hugeint_t micros = sums.micros + hugeint_t(days % sums.count) * Interval::MICROS_PER_DAY;
    const int64_t half = micros < 0 ? -sums.count / 2 : sums.count / 2;
    mean = {NumericCast<int32_t>(sums.months / sums.count), NumericCast<int32_t>(days / sums.count),
            Hugeint::Cast<int64_t>((micros + half) / sums.count)};
  }

  static void add(const Sums& part, Sums& sums) {
    sums = {sums.count + part.count, sums.months + part.months, sums.days + part.days,
            sums.micros + part.micros};
  }
};

struct Median {
  using Lengths = std::vector<interval_t>;

  static bool IgnoreNull() { return true; }
  static void Initialize(Lengths& all) { new (&all) Lengths; }
  template <class>
  static void Destroy(Lengths& all, AggregateInputData&) {
    std::destroy_at(&all);
  }

  template <class, class, class>
  static void ConstantOperation(Lengths& all, const interval_t& length, AggregateUnaryInput&,
                                idx_t count) {
    all.insert(all.end(), count, length);
  }
  template <class, class, class>
  static void Operation(Lengths& all, const interval_t& length, AggregateUnaryInput&) {
    all.push_back(length);
  }
  template <class, class>
  static void Combine(const Lengths& part, Lengths& all, AggregateInputData&) {
    all.insert(all.end(), part.begin(), part.end());
  }

  template <class, class>
  static void Finalize(Lengths& all, interval_t& median, AggregateFinalizeData& out) {
    if (all.empty()) return out.ReturnNull();
    const auto middle = all.begin() + std::ssize(all) / 2;
    std::nth_element(all.begin(), middle, all.end(), is_shorter);
    median = *middle;
    if (all.size() % 2 == 1) return;
    const interval_t before = *std::max_element(all.begin(), middle, is_shorter);
    Sums two{1, before.months, before.days, before.micros};
    Mean::add({1, median.months, median.days, median.micros}, two);
    Mean::Finalize<interval_t, Sums>(two, median, out);
  }
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

AggregateFunction mean_of_intervals(const char* name) {
  AggregateFunction mean = AggregateFunction::UnaryAggregate<Sums, interval_t, interval_t, Mean>(
      LogicalType::INTERVAL, LogicalType::INTERVAL);
  mean.name = name;
  return mean;
}

AggregateFunction median_of_intervals() {
  AggregateFunction median =
      AggregateFunction::UnaryAggregateDestructor<Median::Lengths, interval_t, interval_t, Median,
                                                  AggregateDestructorType::LEGACY>(
          LogicalType::INTERVAL, LogicalType::INTERVAL);
  median.name = "median";
  return median;
}

}  // namespace weir
