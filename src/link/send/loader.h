// Loads a leading sender's files. Sealed shards are read and coded a file ahead, on a lane of
// their own, so that a live span never waits for the disk: a file takes whatever is ready.
#pragma once

#include "link/send/dispatcher.h"
#include "link/send/schedule.h"

namespace weir {

class Loader {
 public:
  Loader(Runtime& runtime, Store& store, const Plan& plan, Cursors cursors, Duration log_time);

  // Once a tick.
  void advance(Duration log_time, const Dispatcher& dispatcher);
  // The packets of the next file.
  Cargo load(const OutboxGauge& gauge);

  Schedule& schedule() { return schedule_; }
  const Schedule& schedule() const { return schedule_; }

 private:
  void prefetch();
  void prefetched(CutPackets made);

  Runtime& runtime_;
  Store& store_;
  const Plan& plan_;
  Schedule schedule_;
  std::deque<Packet> ready_;
  uint64_t ready_bytes_ = 0;
  std::shared_ptr<CutBuffers> buffers_ = std::make_shared<CutBuffers>();  // the lane's
  bool prefetching_ = false;
  Credit link_;
  Duration loaded_at_;
  Lifetime lifetime_;
};

}  // namespace weir
