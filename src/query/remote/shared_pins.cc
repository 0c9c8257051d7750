#include "query/remote/shared_pins.h"

namespace weir {

void SharedPins::pin(const std::string& source, Callback<Result<PinnedSource>> done) {
  const auto [queue, was_idle] = queues_.try_emplace(source);
  queue->second.waiting.push_back(std::move(done));
  if (was_idle) begin_round(source, queue->second);
}

void SharedPins::hurry(const std::string& source) {
  sources_.hurry_pin(source);
  const auto queue = queues_.find(source);
  if (queue != queues_.end() && !queue->second.waiting.empty()) begin_round(source, queue->second);
}

void SharedPins::begin_round(const std::string& source, Queue& queue) {
  queue.round = ++rounds_;
  sources_.pin(source, [this, source, round = rounds_, served = std::exchange(queue.waiting, {})](
                           const Result<PinnedSource>& pinned) mutable {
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
