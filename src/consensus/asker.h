#pragma once

#include <functional>
#include <optional>

#include "base/time.h"

namespace weir {

// Whoever waits for a proposal's outcome, if that is a client outside this process.
struct Asker {
  std::optional<Duration> asked_at;  // by default, when it is proposed
  // Asked on the loop before each time that the proposal is offered to a leader.
  std::function<bool()> has_left;
};

}  // namespace weir
