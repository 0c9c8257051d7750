#include "query/remote/pinning.h"

#include "query/remote/hurry.h"

namespace weir {
namespace {

constexpr Duration kPinWaitMax = 3s;

}  // namespace

Pinning::Pinning(Runtime& runtime, Sources& sources, const std::string& source, bool wants_guess)
    : runtime_(runtime),
      sources_(sources),
      source_(source),
      asked_at_(std::chrono::steady_clock::now()) {
  std::promise<Result<SnapshotPtr>> guess;
  std::promise<Result<PinnedSource>> outcome;
  if (wants_guess) guess_ = guess.get_future();
  pending_ = outcome.get_future();
  runtime.dispatch([&sources, source, wants_guess, guess = std::move(guess),
                    outcome = std::move(outcome)]() mutable {
    if (wants_guess) guess.set_value(sources.peek(source));
    sources.pin(source, [outcome = std::move(outcome)](Result<PinnedSource> pinned) mutable {
      outcome.set_value(std::move(pinned));
    });
  });
}

SnapshotPtr Pinning::guess() {
  return guess_.valid() ? outcome_of(guess_, asked_at_, kPinWaitMax).value_or(nullptr) : nullptr;
}

bool Pinning::is_decided() const {
  return outcome_ || pending_.wait_for(0s) == std::future_status::ready;
}

const Result<PinnedSource>& Pinning::outcome() {
  if (!outcome_) {
    outcome_ =
        hurried_outcome_of(pending_, asked_at_, kPinWaitMax, runtime_,
                           [&sources = sources_, source = source_] { sources.hurry_pin(source); });
  }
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
