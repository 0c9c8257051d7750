#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir {

// Paces bytes. Whoever has any credit may send one more packet, and owes the difference.
class Credit {
 public:
  // Unspent credit is kept up to `bank` times the rate.
  void earn(double bytes_per_s, Duration elapsed, Duration bank) {
    bytes_ = std::min(bytes_ + bytes_per_s * to_seconds(elapsed), bytes_per_s * to_seconds(bank));
  }
  void spend(uint64_t bytes) { bytes_ -= static_cast<double>(bytes); }
  void forgive_beyond(double debt_bytes) { bytes_ = std::max(bytes_, -debt_bytes); }

  bool any() const { return bytes_ > 0; }
  double bytes() const { return bytes_; }

 private:
  double bytes_ = 0;
};

}  // namespace weir
