#pragma once

#include <map>
#include <random>
#include <utility>

#include "base/runtime.h"

namespace weir::fake {

// Virtual time and the one source of chance for a simulated world. Single-threaded.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Duration now() const { return now_; }
  // Events for one instant run in the order that they were added.
  void at(Duration time, Task task) {
    events_.emplace(std::pair(std::max(time, now_), added_++), std::move(task));
  }

  void run_for(Duration length) {
    run_until([] { return false; }, length);
  }

  // Returns whether `condition` came true within `limit`. It is checked after every event.
  template <class Condition>
  bool run_until(Condition condition, Duration limit) {
    const Duration end = now_ + limit;
    while (!condition()) {
      if (events_.empty() || events_.begin()->first.first > end) {
        now_ = end;
        return false;
      }
      auto event = events_.extract(events_.begin());
      now_ = event.key().first;
      event.mapped()();
    }
    return true;
  }

  uint64_t random() { return random_(); }
  uint64_t below(uint64_t bound) { return random() % bound; }
  bool chance(double share) { return static_cast<double>(random() >> 11) * 0x1p-53 < share; }
  Duration between(Duration low, Duration high) {
    return low + Duration(below((high - low).count() + 1));
  }

 private:
  std::mt19937_64 random_;
  Duration now_{};
  uint64_t added_ = 0;
  std::map<std::pair<Duration, uint64_t>, Task> events_;
};

}  // namespace weir::fake
