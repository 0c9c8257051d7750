// What the tests of a whole sender share.
#pragma once

#include "link/test_link.h"

namespace weir::test_link {

// Norrvik's proportions, with a five-hundredth of its bytes and a twelfth of its times.
inline constexpr Budget kSmall{.outage = 20min, .catch_up = 50s, .link_mbit = 2};
inline constexpr double kSmallBytesPerS = 1000;
inline constexpr Budget kTiny{.loss = 0.1, .outage = 5s, .catch_up = 2s};
// It has no tail, so nothing is sent unasked once it has left the window.
inline constexpr Budget kTinyWithoutATail{.loss = 0.1, .outage = 5s, .catch_up = 2s, .outages = 1};

inline Duration percentile(const std::vector<Duration>& sorted, double share) {
  return sorted[static_cast<size_t>(share * (sorted.size() - 1))];
}

inline Manifest manifest_of(const std::string& file) { return read_head_unverified(file).manifest; }

}  // namespace weir::test_link
