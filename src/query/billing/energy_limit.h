// What `energy_max` allows a register to rise between two times.
#pragma once

#include <span>

#include "query/billing/energy.h"

namespace weir {

class EnergyLimit {
 public:
  EnergyLimit() = default;
  // Each interval between `steps_ns` counts as one step, even a day of 25 hours or a month of 31
  // days. Elsewhere a step lasts `step_ns`.
  EnergyLimit(Amount per_step, int64_t step_ns, int64_t tolerance_ns,
              std::span<const int64_t> steps_ns = {})
      : per_step_(per_step), step_ns_(step_ns), tolerance_ns_(tolerance_ns), steps_ns_(steps_ns) {}

  bool is_stated() const { return per_step_ != 0; }
  Amount per_step() const { return per_step_; }
  // Between readings at these times. All that a step allows may be taken in any part of it.
  double between(int64_t from_ns, int64_t to_ns) const;
  // A reading this near to the edge of a step counts as taken on it.
  int64_t slack_ns() const;
  // In this time, if the meter took what a step allows evenly.
  double evenly(double length_ns) const;

 private:
  // The time on a scale where all steps are equally long.
  Amount even_ns(Amount time_ns) const;

  Amount per_step_ = 0;
  int64_t step_ns_ = 1;
  int64_t tolerance_ns_ = 0;
  std::span<const int64_t> steps_ns_;
};

}  // namespace weir
