// The statements that wait at one node's barrier, and when a passage should begin for them.
//
// A passage costs six messages, which is far more than a short statement's own work. So a busy node
// gathers as many statements as were waiting when the last passage ended, for a millisecond at
// most. A lone statement never waits for that.
#pragma once

#include <deque>
#include <mutex>

#include "base/runtime.h"
#include "board/core.h"

namespace weir::board {

class Queue {
 public:
  using Done = Callback<Result<BoardPtr>>;

  explicit Queue(Duration timeout) : timeout_(timeout) {}

  // From any thread. True if the caller must see that `advance` runs.
  bool add(Done done);
  // Ends the waits that are over, and requests the next passage if that is due. True if it has.
  // Otherwise it may lower `wake_at`.
  bool advance(Core& core, Duration now, Duration& wake_at);

 private:
  struct Group {
    uint64_t passage = 0;
    Duration began{};
    std::vector<Done> statements;
  };

  void end_groups(const Core& core, Duration now);

  const Duration timeout_;
  std::mutex mutex_;  // for the next two
  std::vector<Done> arrivals_;
  size_t wake_at_count_ = 1;  // of arrivals; 0 if `advance` is to run anyway
  std::deque<Group> groups_;
  size_t crowd_ = 0;
  Duration ended_at_ = kLongAgo;
};

}  // namespace weir::board
