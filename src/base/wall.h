// Wall times from outside, which may be anything.
#pragma once

#include <cstdint>

namespace weir {

// Stops at the limits of int64_t.
inline int64_t add_saturating(int64_t time_ns, int64_t change_ns) {
  int64_t sum = 0;
  if (!__builtin_add_overflow(time_ns, change_ns, &sum)) return sum;
  return change_ns < 0 ? INT64_MIN : INT64_MAX;
}

// Whether a number that should be nanoseconds was probably meant otherwise. Today's time in
// seconds, milliseconds or microseconds would be a day early in 1970, and so would 20241001.
inline bool looks_like_another_unit(int64_t time_ns) {
  return time_ns >= 10'000'000 && time_ns < 10'000'000'000'000'000;
}

}  // namespace weir
