#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/time.h"

namespace weir {

// Log time stands still between two leaders, so it measures an age only within one leadership.
struct LogMoment {
  uint64_t leadership = 0;
  Duration log_time{};
};

// Whoever waits for a proposal's outcome, if that is a client outside this process.
struct Asker {
  std::optional<Duration> asked_at;  // by default, when it is proposed
  // Asked on the loop before each time that the proposal is offered to a leader.
  std::function<bool()> has_left;
  // The proposal is appended before this moment and in its leadership, or never.
  std::optional<LogMoment> ticket_end;
};

}  // namespace weir
