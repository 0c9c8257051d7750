// Bounds on how a run of numbers that never falls has risen. With them, a bill can show that
// judging each of a register's readings would find nothing (query/billing/calm_meters.h).
#pragma once

#include "store/rollup/summary.h"

namespace weir {

// Finds the Climb of a run.
class Climber {
 public:
  static constexpr int64_t kMinuteNs = Duration(1min).count();

  Climber() = default;
  explicit Climber(Point first);

  // As those of Totals.
  void step(Point to);
  void steps(std::span<const int64_t> times_ns, ValueType type, const uint64_t* bits);
  void steps(const Summary& run);

  // Empty if the run has fallen, or lies before 1970.
  std::optional<Climb> climb() const;

 private:
  double pass(std::span<const int64_t> times_ns, ValueType type, const uint64_t* bits);
  void end_minute();
  void note_witness(double rise, int64_t length_ns);

  std::optional<Climb> before_;  // up to the end of the last summary
  Climb since_;
  Point last_;
  int64_t changed_ns_ = 0;                             // of the first sample with the last value
  std::array<double, Climb::kWitnesses> witnesses_{};  // the highest first

  int64_t minute_end_ns_ = 0;
  Point minute_start_;  // its first value, and when that was first seen
  double minute_step_max_ = 0;
  std::array<double, 3> minute_ends_{};  // the last values of the minutes before, the latest first
  size_t minutes_ = 0;
};

}  // namespace weir
