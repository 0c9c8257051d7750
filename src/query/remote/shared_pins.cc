#include "query/remote/shared_pins.h"

namespace weir {
namespace {

constexpr Duration kSlackMax = 50ms;
constexpr int kRoundsRemembered = 32;

}  // namespace

// One may wait for a round to end, and then for its own.
Duration SharedPins::slack() const { return std::min(4 * usual_length_.load(), kSlackMax); }

void SharedPins::pin(const std::string& source, Callback<Result<PinnedSource>> done) {
  const auto [queue, was_idle] = queues_.try_emplace(source);
  queue->second.waiting.push_back(std::move(done));
  if (was_idle) begin_round(source, queue->second);
}

void SharedPins::hurry(const std::string& source) {
  sources_.hurry_pin(source);
  const auto queue = queues_.find(source);
  if (queue != queues_.end() && !queue->second.waiting.empty()) {
    begin_round(source, queue->second, true);
  }
}

void SharedPins::hurry_among_many(const std::string& source) {
  const auto queue = queues_.find(source);
  if (queue != queues_.end() && queue->second.began_in_a_hurry) return sources_.hurry_pin(source);
  hurry(source);
}

void SharedPins::begin_round(const std::string& source, Queue& queue, bool in_a_hurry) {
  queue.round = ++rounds_;
  queue.began_in_a_hurry = in_a_hurry;
  sources_.pin(source, [this, source, round = rounds_, began = monotonic_now(),
                        served = std::exchange(queue.waiting, {})](
                           const Result<PinnedSource>& pinned) mutable {
    const Duration usual = usual_length_;
    usual_length_ =
        usual + (std::min(monotonic_now() - began, kSlackMax) - usual) / kRoundsRemembered;
    for (auto& done : served) done(pinned);
    end_round(source, round);
  });
}

void SharedPins::end_round(const std::string& source, uint64_t round) {
  const auto queue = queues_.find(source);
  if (queue == queues_.end() || queue->second.round != round) return;
  if (!queue->second.waiting.empty()) return begin_round(source, queue->second);
  queues_.erase(queue);
}

}  // namespace weir
