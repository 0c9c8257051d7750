// What is known of the steps that a register's thinned readings (meter_history.h) would have, if it
// never falls, and what that proves about their checks (meter_checks.h).
#pragma once

#include "query/billing/meter_history.h"

namespace weir {

// Either one step from a minute into a later one, or all the steps of part of a quarter hour.
// Amounts are in the register's own unit. A step's *time* is that since the register last changed.
struct RiseBound {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  double rise = 0;  // in all, and above zero
  int64_t time_max_ns = 0;
  bool is_one_step = true;
  uint32_t steps_min = 1;  // that rise
  // Of several steps, as in Climb.
  double rise_max = 0;
  double witnessed_rise = 0;
};

class RiseBounds {
 public:
  // In time order.
  void add(const RiseBound& bound) {
    bounds_.push_back(bound);
    steps_min_ += bound.steps_min;
  }
  void note_gap(int64_t gap_ns) { gap_min_ns_ = std::min(gap_min_ns_, gap_ns); }
  void clear();

  uint64_t steps_min() const { return steps_min_; }
  uint64_t steps_min(int64_t first_week, int64_t last_week) const;

  // Each is false if it is not sure. The first two are for a meter without a limit, and with one.
  bool has_no_leap(int64_t first_week, int64_t last_week) const;
  bool keeps_limit(const MeterRules& rules, const Metering& metering) const;
  bool has_no_turn(const MeterRules& rules, int64_t rest_max_ns) const;

 private:
  std::span<const RiseBound> of_weeks(int64_t first, int64_t last) const;
  double peak_rise_min(std::span<const RiseBound> week) const;
  double spacing_max_ns(std::span<const RiseBound> week) const;

  std::vector<RiseBound> bounds_;
  uint64_t steps_min_ = 0;
  int64_t gap_min_ns_ = INT64_MAX;
};

}  // namespace weir
