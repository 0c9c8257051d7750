#include "store/rollup/summary.h"

#include <cmath>

#include "base/vectorized.h"
#include "base/wall.h"
#include "span/float_form.h"
#include "store/rollup/polling_period.h"

namespace weir {
namespace {

constexpr size_t kRowsAtOnce = 512;
constexpr size_t kRowsAtOnceMin = 12;

// Fills `values`, and gives the least and the greatest. A NaN lies beyond all numbers.
WEIR_VECTORIZED std::pair<double, double> load_values(ValueType type, const uint64_t* bits,
                                                      std::span<double> values) {
  int64_t least = INT64_MAX;
  int64_t most = INT64_MIN;
  const auto load = [&]<class Number>(Number) {
    for (size_t row = 0; row < values.size(); ++row) {
      values[row] = static_cast<double>(std::bit_cast<Number>(bits[row]));
      const int64_t rank = codec::flip_negative(std::bit_cast<int64_t>(values[row]));
      least = std::min(least, rank);
      most = std::max(most, rank);
    }
  };
  if (type == ValueType::float64) load(double{});
  if (type == ValueType::integer) load(int64_t{});
  if (type > ValueType::integer) load(uint64_t{});
  return {std::bit_cast<double>(codec::flip_negative(least)),
          std::bit_cast<double>(codec::flip_negative(most))};
}

}  // namespace

void Summary::append_first(Rows& rows, SeriesId series) const {
  if (type == ValueType::string) {
    append_text_row(rows, series, first_ns, text, {});
  } else {
    append_row(rows, series, first_ns, type, first_bits, {});
  }
  rows.position.clear();
}

int64_t end_of_grain(int64_t time_ns) {
  const int64_t into_ns = time_ns % Summary::kGrainNs;
  return add_saturating(time_ns, into_ns < 0 ? -into_ns - 1 : Summary::kGrainNs - into_ns - 1);
}

void Totals::note_extremes(Point min, Point max) {
  if (samples_ == 0 || min.value < min_.value) min_ = min;
  if (samples_ == 0 || max.value > max_.value) max_ = max;
}

void Totals::count(Point point) {
  note_extremes(point, point);
  ++samples_;
  if (std::isfinite(point.value)) sum_.add(point.value);
}

void Totals::step(Point from, Point to) {
  const int64_t gap_ns = to.time_ns - from.time_ns;
  const auto add = [gap_ns](double value, ExactSum& area, double& beyond) {
    if (std::isfinite(value)) return area.add(value, gap_ns);
    beyond += value;
  };
  add(from.value, held_area_, held_beyond_);
  add(to.value, reached_area_, reached_beyond_);
  length_ns_ += gap_ns;
  count(to);
}

void Totals::steps(Point from, std::span<const int64_t> times_ns, ValueType type,
                   const uint64_t* bits) {
  std::array<double, kRowsAtOnce> buffer;
  for (size_t row = 0; row < times_ns.size(); row += kRowsAtOnce) {
    const auto times = times_ns.subspan(row, std::min(kRowsAtOnce, times_ns.size() - row));
    const std::span values(buffer.data(), times.size());
    const auto [least, most] = load_values(type, bits + row, values);
    if (times.size() < kRowsAtOnceMin || !std::isfinite(least) || !std::isfinite(most) ||
        !std::isfinite(from.value)) {
      for (size_t i = 0; i < times.size(); ++i) {
        const Point to{times[i], values[i]};
        step(std::exchange(from, to), to);
      }
      continue;
    }
    const auto first_with = [&](double value) {
      const size_t index = std::ranges::find(values, value) - values.begin();
      return Point{times[index], values[index]};
    };
    if (least < min_.value) min_ = first_with(least);
    if (most > max_.value) max_ = first_with(most);
    finite_steps(from, times, values, std::max(-least, most));
    from = {times.back(), values.back()};
  }
}

void Totals::finite_steps(Point from, std::span<const int64_t> times_ns,
                          std::span<const double> values, double largest) {
  samples_ += values.size();
  length_ns_ += times_ns.back() - from.time_ns;
  const std::optional<Exact> sum = quick_sum(values, largest);
  if (sum) {
    sum_.add(*sum);
    const auto [least_ns, most_ns] = gap_range(from.time_ns, times_ns);
    if (least_ns == most_ns) return even_steps(from.value, values.back(), *sum, most_ns);
  } else {
    for (const double value : values) sum_.add(value);
  }
  for (size_t i = 0; i < values.size(); ++i) {
    held_area_.add(from.value, times_ns[i] - from.time_ns);
    reached_area_.add(values[i], times_ns[i] - from.time_ns);
    from = {times_ns[i], values[i]};
  }
}

// `sum` is of the values that the steps reach.
void Totals::even_steps(double from, double to, const Exact& sum, int64_t gap_ns) {
  reached_area_.add(sum, gap_ns);
  held_area_.add(sum, gap_ns);
  held_area_.add(from, gap_ns);
  held_area_.add(-to, gap_ns);
}

void Totals::steps(const Summary& run) {
  note_extremes(run.min, run.max);
  samples_ += run.count - 1;
  length_ns_ += run.last_ns - run.first_ns;
  sum_.add(run.sum);
  sum_.add(-run.first().value);
  if (run.is_even()) {
    even_steps(0, run.last().value, run.sum, run.gap_max_ns);
    reached_area_.add(-run.first().value, run.gap_max_ns);
  } else {
    held_area_.add(run.held_area);
    reached_area_.add(run.reached_area);
  }
}

void Totals::clear() {
  samples_ = 0;
  length_ns_ = 0;
  held_beyond_ = reached_beyond_ = 0;
  for (ExactSum* sum : {&sum_, &held_area_, &reached_area_}) sum->clear();
}

void Totals::describe(Summary& run) const {
  run.min = min_;
  run.max = max_;
  run.sum = sum_.value();
  run.held_area = run.is_even() ? Exact{} : held_area_.value();
  run.reached_area = run.is_even() ? Exact{} : reached_area_.value();
}

}  // namespace weir
