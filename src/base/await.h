// How a thread that may block, such as an HTTP handler, calls the logic on the loop.
#pragma once

#include <future>

#include "base/runtime.h"

namespace weir {

// Waits for a Status or a Result that was asked of the loop at `asked_at`. A timeout or a dropped
// promise gives `unavailable`.
template <class Outcome>
Outcome outcome_of(std::future<Outcome>& future, std::chrono::steady_clock::time_point asked_at,
                   Duration timeout) {
  if (future.wait_until(asked_at + timeout) != std::future_status::ready) {
    return unavailable("no outcome within {}", format_duration(timeout));
  }
  try {
    return future.get();
  } catch (const std::future_error&) {
    return unavailable("the request was abandoned");
  }
}

// Runs `start(reply)` on the loop. The future is for what something then gives to `reply(Outcome)`,
// where Outcome is a Status or a Result. `start` may outlive it, so it must own what it captures.
// `Deliver` may be &Runtime::dispatch, on that method's terms.
template <class Outcome, auto Deliver = &Runtime::post, class Start>
std::future<Outcome> begin_on_loop(Runtime& runtime, Start start) {
  std::promise<Outcome> promise;
  std::future<Outcome> future = promise.get_future();
  (runtime.*Deliver)([start = std::move(start), promise = std::move(promise)]() mutable {
    start(Callback<Outcome>([promise = std::move(promise)](Outcome outcome) mutable {
      promise.set_value(std::move(outcome));
    }));
  });
  return future;
}

// The same, and waits. A timeout or a dropped `reply` gives `unavailable`.
template <class Outcome, auto Deliver = &Runtime::post, class Start>
Outcome await(Runtime& runtime, Duration timeout, Start start) {
  std::future<Outcome> future = begin_on_loop<Outcome, Deliver>(runtime, std::move(start));
  return outcome_of(future, std::chrono::steady_clock::now(), timeout);
}

// The value of `read()`, run on the loop. `read` must own what it captures.
template <class Read>
auto ask(Runtime& runtime, Read read) {
  using Outcome = Result<std::invoke_result_t<Read&>>;
  return await<Outcome>(
      runtime, 5s, [read = std::move(read)](Callback<Outcome> reply) mutable { reply(read()); });
}

}  // namespace weir
