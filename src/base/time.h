#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace weir {

using namespace std::chrono_literals;

// A length of time, or a reading of a monotonic clock (the time since its own arbitrary start).
// Wall times are plain `int64_t ..._ns` since 1970 UTC, and never decide order, identity or age.
using Duration = std::chrono::nanoseconds;

// The real one. Logic that runs in the simulator asks its Runtime instead.
inline Duration monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

inline double to_seconds(Duration length) { return std::chrono::duration<double>(length).count(); }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Reads "250ms", "1.5s", "10m", "8h", "1h30m", "30d" or "0".
Result<Duration> parse_duration(std::string_view text);
std::string format_duration(Duration length);

// Reads and writes RFC 3339, such as "2027-01-05T12:00:00Z".
Result<int64_t> parse_wall(std::string_view text);
std::string format_wall(int64_t wall_ns);

}  // namespace weir
