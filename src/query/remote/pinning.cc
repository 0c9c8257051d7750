#include "query/remote/pinning.h"

#include "query/remote/hurry.h"

namespace weir {
namespace {

constexpr Duration kPinWaitMax = 3s;
// So long a peer may take for each of many pins, without being slow.
constexpr Duration kEachPinTakesMax = 100us;
// A longer one is worth a request and a thread of its own.
constexpr Duration kShortScanMax = 5ms;

// What a waiting thread shares with the loop.
struct Pinnings {
  std::vector<std::string> sources;
  std::vector<bool> ended = std::vector<bool>(sources.size());  // only the loop uses these two
  size_t pending = sources.size();
  std::promise<Status> all_ended;
  std::mutex mutex;
  std::vector<std::optional<PinnedSource>> pinned{sources.size()};  // empty once taken

  void end(size_t index, Result<PinnedSource> outcome) {
    if (const std::scoped_lock lock(mutex); outcome.ok() && !pinned.empty()) {
      pinned[index] = *std::move(outcome);
    }
    ended[index] = true;
    if (--pending == 0) all_ended.set_value(ok());
  }
};

}  // namespace

Pinning::Pinning(Runtime& runtime, SharedPins& pins, const std::string& source, bool wants_guess)
    : runtime_(runtime), pins_(pins), source_(source), asked_at_(std::chrono::steady_clock::now()) {
  std::promise<Result<SnapshotPtr>> guess;
  std::promise<Result<PinnedSource>> outcome;
  if (wants_guess) guess_ = guess.get_future();
  pending_ = outcome.get_future();
  runtime.dispatch([&pins, source, wants_guess, guess = std::move(guess),
                    outcome = std::move(outcome)]() mutable {
    if (wants_guess) guess.set_value(pins.sources().peek(source));
    pins.pin(source, [outcome = std::move(outcome)](Result<PinnedSource> pinned) mutable {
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
    outcome_ = hurried_outcome_of(
        pending_, asked_at_, kPinWaitMax, runtime_,
        [&pins = pins_, source = source_] { pins.hurry(source); }, pins_.slack());
  }
  return *outcome_;
}

std::vector<std::optional<PinnedSource>> pin_each(Runtime& runtime, SharedPins& pins,
                                                  std::vector<std::string> sources) {
  if (sources.empty()) return {};
  const std::shared_ptr<Pinnings> all(new Pinnings{std::move(sources)});
  std::future<Status> ended = all->all_ended.get_future();
  const auto for_each_pending = [&pins, all](auto act) {
    return [&pins, all, act] {
      pins.sources().together([&] {
        for (size_t index = 0; index < all->sources.size(); ++index) {
          if (!all->ended[index]) act(index);
        }
      });
    };
  };
  runtime.dispatch(for_each_pending([&pins, all](size_t index) {
    pins.pin(all->sources[index], std::bind_front(&Pinnings::end, all, index));
  }));
  hurried_outcome_of(
      ended, std::chrono::steady_clock::now(), kPinWaitMax, runtime,
      for_each_pending([&pins, all](size_t index) { pins.hurry_among_many(all->sources[index]); }),
      pins.slack() + kEachPinTakesMax * std::ssize(all->sources))
      .IgnoreError();
  const std::scoped_lock lock(all->mutex);
  return std::exchange(all->pinned, {});
}

Status ShortScanSink::send(const Page& page) {
  encode_page(page, wanted_cells_, pages_.emplace_back());
  bytes_left_ -= std::min(bytes_left_, pages_.back().size());
  return bytes_left_ > 0 ? ok() : too_large("the scan has many rows");
}

Status ShortScanSink::pulse() {
  if (monotonic_now() - began_ <= kShortScanMax) return pulses_.pulse();
  // One may have lost the processor for a moment. After a few, the others will be long too.
  bytes_left_ /= 16;
  return too_large("the scan is long");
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
