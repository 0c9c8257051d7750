// What a rollup says of a series, and the one fold that adds up both raw rows and summaries.
#pragma once

#include "span/rows.h"
#include "store/rollup/exact_sum.h"

namespace weir {

struct Point {
  int64_t time_ns = 0;
  double value = 0;

  bool operator==(const Point&) const = default;
};

// Of a run that never falls (climb.h). Its *rises* are those from a minute's first sample to its
// last, and from there to the next.
struct Climb {
  static constexpr size_t kWitnesses = 3;

  double rise_max = 0;        // no rise is greater
  double witnessed_rise = 0;  // three rises without a leap reach this, in a minute
  double step_min = std::numeric_limits<double>::infinity();  // no change of value is less
  int64_t still_max_ns = 0;                                   // no equal samples are further apart

  bool operator==(const Climb&) const = default;
};

// Of consecutive samples of one series.
struct Summary {
  static constexpr int64_t kGrainNs = Duration(15min).count();
  static constexpr size_t kTextBytesMax = 256;

  // The samples of a run lie in one quarter hour of UTC. They are finite numbers of one type, or
  // all the same text.
  enum class Kind : uint8_t {
    sample,      // just one, which is read as a raw row is
    polled_run,  // each value lasts until the next, by the rule of polling_period.h
    other_run,
    hole,  // the raw rows must be read. It tells only their count, their times and the last value
    blind_hole,  // nor the last value, which is a long text
  };

  Kind kind = Kind::sample;
  ValueType type = ValueType::float64;
  uint64_t count = 1;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
  uint64_t first_bits = 0;
  uint64_t last_bits = 0;
  std::string text;
  int64_t hold_ns = 0;  // of the last value, by that rule

  // Of a run:
  int64_t gap_max_ns = 0;
  // Of a run of numbers, as in Totals. If it `is_even`, the two areas are left empty.
  Point min;
  Point max;
  Exact sum;
  Exact held_area;
  Exact reached_area;
  std::optional<Climb> climb;

  bool is_run() const { return kind == Kind::polled_run || kind == Kind::other_run; }
  bool has_numbers() const { return is_run() && type != ValueType::string; }
  bool is_even() const { return __int128{gap_max_ns} * (count - 1) == last_ns - first_ns; }
  Point first() const { return {first_ns, value_as_double(type, first_bits)}; }
  Point last() const { return {last_ns, value_as_double(type, last_bits)}; }
  // Without a position.
  void append_first(Rows& rows, SeriesId series) const;

  bool operator==(const Summary&) const = default;
};

// The last instant of the quarter hour that holds `time_ns`.
int64_t end_of_grain(int64_t time_ns);

// Numbers, in time order. A *step* leads from one sample to the next.
class Totals {
 public:
  // A value near 1e308, times a length in nanoseconds, is beyond a double.
  using Wide = long double;

  // A sample to which no step leads.
  void count(Point point);
  // Each of these counts the samples after `from`, or after the run's first.
  void step(Point from, Point to);
  void steps(Point from, std::span<const int64_t> times_ns, ValueType type, const uint64_t* bits);
  void steps(const Summary& run);
  void clear();

  uint64_t samples() const { return samples_; }
  // The first of the least, and of the greatest.
  Point min() const { return min_; }
  Point max() const { return max_; }
  // Over all steps: their lengths, and those times the value at the start, and at the end.
  int64_t length_ns() const { return length_ns_; }
  Wide held_area() const { return held_area_.rounded() + held_beyond_; }
  Wide reached_area() const { return reached_area_.rounded() + reached_beyond_; }

  // Fills in the numbers of a run that has all these samples, and says all else already.
  void describe(Summary& run) const;

 private:
  void note_extremes(Point min, Point max);
  void finite_steps(Point from, std::span<const int64_t> times_ns, std::span<const double> values,
                    double largest);
  void even_steps(double from, double to, const Exact& sum, int64_t gap_ns);

  uint64_t samples_ = 0;
  Point min_;
  Point max_;
  int64_t length_ns_ = 0;
  ExactSum sum_;
  ExactSum held_area_;
  ExactSum reached_area_;
  // The sums of the values that are not finite.
  double held_beyond_ = 0;
  double reached_beyond_ = 0;
};

}  // namespace weir
