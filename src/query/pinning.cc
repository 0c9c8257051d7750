#include "query/pinning.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPinWaitMax = 3s;

// Nothing if the loop is late, or has dropped the promise.
template <class T>
std::optional<T> take(std::future<T>& future, Clock::time_point deadline) {
  if (future.wait_until(deadline) != std::future_status::ready) return {};
  try {
    return future.get();
  } catch (const std::future_error&) {
    return {};
  }
}

}  // namespace

Pinning::Pinning(Runtime& runtime, Sources& sources, const std::string& source, bool wants_guess)
    : deadline_(Clock::now() + kPinWaitMax) {
  std::promise<SnapshotPtr> guess;
  std::promise<Result<PinnedSource>> outcome;
  if (wants_guess) guess_ = guess.get_future();
  pending_ = outcome.get_future();
  runtime.post([&sources, source, wants_guess, guess = std::move(guess),
                outcome = std::move(outcome)]() mutable {
    if (wants_guess) guess.set_value(sources.peek(source));
    sources.pin(source, [outcome = std::move(outcome)](Result<PinnedSource> pinned) mutable {
      outcome.set_value(std::move(pinned));
    });
  });
}

SnapshotPtr Pinning::guess() {
  return guess_.valid() ? take(guess_, deadline_).value_or(nullptr) : nullptr;
}

bool Pinning::is_decided() const {
  return outcome_ || pending_.wait_for(0s) == std::future_status::ready;
}

const Result<PinnedSource>& Pinning::outcome() {
  if (!outcome_) outcome_ = take(pending_, deadline_);
  if (!outcome_) outcome_ = unavailable("no outcome within {}", format_duration(kPinWaitMax));
  return *outcome_;
}

Status HeldSink::release() {
  if (!opened_) opened_ = open_();
  return *opened_;
}

Status HeldSink::send(const Page& page) {
  WEIR_TRY(release());
  return sink_.send(page);
}

Status HeldSink::pulse() {
  if (pinning_.is_decided()) WEIR_TRY(release());
  return sink_.pulse();
}

}  // namespace weir
