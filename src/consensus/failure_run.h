// Whether one node's proposals keep failing. Unlike what a leader knows of its followers, this
// outlasts elections, so it also shows a fault that makes each new leader give up in turn.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace weir::raft {

class FailureRun {
 public:
  void note_failed(size_t bytes, Duration now) {
    if (!goes_on(now)) run_ = Run{.first = now};
    run_->last = now;
    run_->largest_bytes = std::max(run_->largest_bytes, bytes);
  }
  // A network that loses large packets still saves small proposals, so those prove nothing.
  void note_saved(size_t bytes) {
    if (run_ && bytes >= std::min(run_->largest_bytes, kLargerThanAPacket)) run_.reset();
  }
  void forget() { run_.reset(); }

  // From the first failure to the last. Zero once they have stopped.
  Duration length(Duration now) const { return goes_on(now) ? run_->last - run_->first : 0s; }

 private:
  static constexpr size_t kLargerThanAPacket = 2000;
  // A client that waits 4 s for each answer and then rests 10 s keeps a run going.
  static constexpr Duration kEndsAfter = 15s;

  struct Run {
    Duration first{};
    Duration last{};
    size_t largest_bytes = 0;
  };

  bool goes_on(Duration now) const { return run_ && now - run_->last < kEndsAfter; }

  std::optional<Run> run_;
};

}  // namespace weir::raft
