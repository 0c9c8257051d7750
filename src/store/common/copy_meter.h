// How fast files have been coming from peers.
#pragma once

#include <cmath>

#include "base/time.h"

namespace weir::storage {

// The largest file takes 40 s at 1 Gbit/s, so this is a mean over some minutes.
class CopyMeter {
 public:
  void note(Duration now, uint64_t bytes) {
    // Nothing tells how long the first file took.
    const bool goes_on = is_running(now);
    const double elapsed_s = goes_on ? to_seconds(now - last_) : 0;
    const double kept = goes_on ? std::exp(-elapsed_s / to_seconds(kMemory)) : 0;
    bytes_ = goes_on ? kept * bytes_ + static_cast<double>(bytes) : 0;
    seconds_ = kept * seconds_ + elapsed_s;
    last_ = now;
    total_bytes_ += bytes;
  }

  uint64_t total_bytes() const { return total_bytes_; }

  // 0 if that is not known.
  double bytes_per_second(Duration now) const {
    return is_running(now) && seconds_ > 0 ? bytes_ / seconds_ : 0;
  }

 private:
  static constexpr Duration kMemory = 5min;

  bool is_running(Duration now) const { return now - kMemory < last_; }

  Duration last_ = Duration::min();
  double bytes_ = 0;
  double seconds_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace weir::storage
