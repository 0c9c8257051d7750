// The machine's wall clock. Logic that runs in the simulator asks its Runtime instead.
#pragma once

#include "base/time.h"

namespace weir {

// Unlike Abseil's clock, which may take 2 s, this notices a step at once.
inline int64_t wall_now_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace weir
