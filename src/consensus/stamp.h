#pragma once

#include <cstdint>

#include "base/time.h"

namespace weir {

// What a message tells its receiver's RevertDetector. A run is one process, and has its own clock.
struct Stamp {
  uint64_t run = 0;  // the sender's; random
  Duration sent_at{};
  Duration confirmed{};  // the latest `sent_at` that the receiver has said that it heard

  // Of the receiver's run that was heard last, if any, and by that run's clock.
  uint64_t heard_run = 0;
  Duration heard{};           // its latest `sent_at`
  Duration clock_at_least{};  // unless it has stood still
};

}  // namespace weir
