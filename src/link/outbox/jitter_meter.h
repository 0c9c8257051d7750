// How unevenly this machine gets its files ready, as when its host withholds time or its disk is
// slow to sync. Files then reach the diode in bunches, and only a queue of that length keeps the
// link full. So such a queue is no sign that the diode is slow.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/time.h"

namespace weir {

class JitterMeter {
 public:
  explicit JitterMeter(Duration tick) : tick_(tick) {}

  // Once a tick, when its file could leave.
  void ready(Duration now) {
    const Duration elapsed = now - std::exchange(ready_at_, now).value_or(now - tick_);
    const double fading = std::exp(-to_seconds(elapsed) / to_seconds(kMemory));
    // A sound machine's ticks waver a little, which the pacing allows for anyway.
    const Duration late = std::min(elapsed - tick_ * 9 / 8, kJitterMax);
    longest_ = std::max(from_seconds(fading * to_seconds(longest_)), late);
  }

  Duration jitter() const { return longest_; }

 private:
  static constexpr Duration kMemory = 5s;
  static constexpr Duration kJitterMax = 200ms;

  Duration tick_;
  std::optional<Duration> ready_at_;
  Duration longest_{};
};

}  // namespace weir
