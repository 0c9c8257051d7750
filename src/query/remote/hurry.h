// Waiting for the loop while it asks other nodes. It asks as few as it can at first, and more if
// they are slow. The thread that waits tells it when, because a timer would wake the loop once or
// twice for each statement.
#pragma once

#include "base/await.h"
#include "query/sources.h"

namespace weir {

// As `outcome_of`, and meanwhile posts `hurry` as Sources describes, each time `slack` later.
template <class Outcome, class Hurry>
Outcome hurried_outcome_of(std::future<Outcome>& future,
                           std::chrono::steady_clock::time_point asked_at, Duration timeout,
                           Runtime& runtime, const Hurry& hurry, Duration slack = {}) {
  for (int count = 0; count < Sources::kHurriesMax; ++count) {
    if (future.wait_for(Sources::kHurryEvery + slack) == std::future_status::ready) break;
    runtime.post(hurry);
  }
  return outcome_of(future, asked_at, timeout);
}

}  // namespace weir
