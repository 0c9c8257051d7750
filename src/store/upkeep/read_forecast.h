// Guesses whether a store will soon be read again, from how long it has been read so far. One query
// counts for ten seconds. A dashboard that refreshes each minute counts without a break from its
// second refresh on.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::storage {

class ReadForecast {
 public:
  void note(Duration now) {
    if (now > last_ + kAheadMax) first_ = now;
    last_ = now;
    until_ = now + std::clamp(2 * (now - first_), kAheadMin, kAheadMax);
  }

  bool expects_more(Duration now) const { return now < until_; }

 private:
  static constexpr Duration kAheadMin = 10s;
  static constexpr Duration kAheadMax = 5min;

  Duration first_{};  // of the reads that have followed each other within kAheadMax
  Duration last_ = Duration::min();
  Duration until_ = Duration::min();
};

}  // namespace weir::storage
