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
  // Counts the signed head of each file against the link.
  void note_head(uint64_t bytes) { head_bytes_ = bytes; }
  // What live spans and the heads take of the link.
  double live_bytes_per_s() const { return schedule_.live_bytes_per_s() + head_bytes_per_s(); }

  Schedule& schedule() { return schedule_; }
  const Schedule& schedule() const { return schedule_; }

 private:
  double head_bytes_per_s() const { return head_bytes_ / to_seconds(interval_); }
  void earn(const OutboxGauge& gauge, Duration elapsed);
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
  uint64_t ready_bytes_max_ = plan_.file_bytes_max;
  uint64_t head_bytes_ = kUsualHeadBytes;
  Duration interval_ = plan_.tick;  // between files
  LinkCredit link_;
  Credit reserved_;  // what a backlog or a resend may send beyond the allowance
  Duration loaded_at_;
  Lifetime lifetime_;
};

}  // namespace weir
