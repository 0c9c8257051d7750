#include "board/queue.h"

namespace weir::board {
namespace {

constexpr Duration kGatherMax = 1ms;
// So many share a passage for about 10 µs each. Waiting for more only makes them move in step.
constexpr size_t kCrowdMax = 32;
// Behind a passage that is stuck, a statement's time begins to run after at most this.
constexpr Duration kStuckAfter = 100ms;

}  // namespace

bool Queue::add(Done done) {
  const std::lock_guard lock(mutex_);
  arrivals_.push_back(std::move(done));
  return arrivals_.size() == wake_at_count_;
}

void Queue::end_groups(const Core& core, Duration now) {
  while (!groups_.empty()) {
    const bool has_passed = groups_.front().passage <= core.barrier().ended();
    if (!has_passed && now < groups_.front().began + timeout_) return;
    Group group = std::move(groups_.front());
    groups_.pop_front();
    {
      const std::lock_guard lock(mutex_);
      crowd_ = std::min(group.statements.size() + arrivals_.size(), kCrowdMax);
    }
    ended_at_ = now;
    const Result<BoardPtr> outcome =
        has_passed ? Result<BoardPtr>(core.barrier().board())
                   : unavailable("this node reaches too few keepers to tell what it may show");
    for (Done& done : group.statements) done(outcome);
  }
}

bool Queue::advance(Core& core, Duration now, Duration& wake_at) {
  end_groups(core, now);
  const std::lock_guard lock(mutex_);
  wake_at_count_ = groups_.empty() ? 1 : 0;
  if (arrivals_.empty()) return false;
  if (!groups_.empty() && now < groups_.back().began + kStuckAfter) return false;
  if (groups_.empty() && arrivals_.size() < crowd_ && now < ended_at_ + kGatherMax) {
    wake_at_count_ = crowd_;
    wake_at = std::min(wake_at, ended_at_ + kGatherMax);
    return false;
  }
  wake_at_count_ = 0;
  groups_.push_back({core.request_barrier(), now, std::exchange(arrivals_, {})});
  return true;
}

}  // namespace weir::board
