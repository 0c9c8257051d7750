#include "query/billing/energy_limit.h"

#include <algorithm>

namespace weir {

double EnergyLimit::between(int64_t from_ns, int64_t to_ns) const {
  const Amount length_ns =
      even_ns(Amount{to_ns} - slack_ns()) - even_ns(Amount{from_ns} + slack_ns());
  const Amount steps = std::max<Amount>((length_ns + step_ns_ - 1) / step_ns_, 1);
  return static_cast<double>(per_step_) * static_cast<double>(steps);
}

// A total's tolerance may be several steps long, and is meant for its two edges alone.
int64_t EnergyLimit::slack_ns() const {
  if (!steps_ns_.empty()) return tolerance_ns_;
  return std::min<int64_t>(tolerance_ns_, Duration(1min).count());
}

double EnergyLimit::evenly(double length_ns) const {
  return static_cast<double>(per_step_) * length_ns / static_cast<double>(step_ns_);
}

Amount EnergyLimit::even_ns(Amount time_ns) const {
  if (steps_ns_.size() < 2 || time_ns <= steps_ns_.front()) return time_ns;
  const Amount step_ns = step_ns_;
  const auto end = std::lower_bound(steps_ns_.begin() + 1, steps_ns_.end() - 1, time_ns);
  Amount length_ns = Amount{end[0]} - end[-1];
  // The period's end may cut the last interval short.
  if (end == steps_ns_.end() - 1) length_ns = std::max(length_ns, step_ns);
  const Amount inside_ns = std::min(time_ns - end[-1], length_ns);
  return steps_ns_.front() + (end - 1 - steps_ns_.begin()) * step_ns +
         inside_ns * step_ns / length_ns + (time_ns - end[-1] - inside_ns);
}

}  // namespace weir
