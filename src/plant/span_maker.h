// Encodes closed ticks off the loop, and appends their spans to the store in order.
#pragma once

#include <map>

#include "plant/state_machine.h"
#include "store/store.h"

namespace weir {

class SpanMaker {
 public:
  // `progressed` runs after each append.
  SpanMaker(Runtime& runtime, Store& store, size_t lanes, std::function<void()> progressed);

  void add(ClosedTick tick);
  // Drops the ticks that are not in the store yet, which a peer's spans are about to replace.
  void abandon();

  // Runs `task` once the store has applied `position`; at once if it has.
  void when_stored(Position position, Task task);
  // For when the store has advanced by other means.
  void release_waiters();

  uint64_t waiting_rows() const { return waiting_rows_; }
  uint64_t open_seal_bytes() const { return open_seal_bytes_; }
  Position last_seal() const { return last_seal_; }
  // Once this is set, nothing more is appended.
  const Status& failure() const { return failure_; }

 private:
  void encoded(Position last, uint64_t row_count, Result<SpanPtr> span);

  Runtime& runtime_;
  Store& store_;
  size_t lanes_;
  std::function<void()> progressed_;
  std::map<Position, SpanPtr> in_progress_;  // by last position; null until encoded
  std::multimap<Position, Task> waiters_;
  uint64_t ticks_added_ = 0;
  uint64_t waiting_rows_ = 0;
  uint64_t open_seal_bytes_ = 0;
  Position last_seal_;
  Status failure_;
  Lifetime lifetime_;
};

}  // namespace weir
