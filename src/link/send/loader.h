// Loads a leading sender's files. Sealed shards are read and coded a file ahead, on lanes of
// their own, so that a live span never waits for the disk: a file takes whatever is ready.
#pragma once

#include "link/send/dispatcher.h"
#include "link/send/schedule.h"

namespace weir {

class Loader {
 public:
  Loader(Runtime& runtime, Store& store, const Plan& plan, Cursors cursors, Duration log_time,
         double head_start);

  // Once a tick.
  void advance(Duration log_time, const Dispatcher& dispatcher);
  // The packets of the next file.
  Cargo load(const OutboxGauge& gauge);
  // Counts the signed head of each file against the link.
  void note_head(uint64_t bytes) { head_bytes_ = bytes; }
  // What live spans and the heads take of the link.
  double live_bytes_per_s() const { return schedule_.live_bytes_per_s() + head_bytes_per_s(); }

  // Unlike the schedule's, they stop before any packet that has yet to reach the outbox.
  Cursors cursors() const;

  Schedule& schedule() { return schedule_; }
  const Schedule& schedule() const { return schedule_; }

 private:
  // The cursors from before some packets were chosen. It lives until those have left.
  using Hold = std::shared_ptr<const Cursors>;
  struct Cutter {
    Lane lane;
    std::shared_ptr<Slicer> slicer = std::make_shared<Slicer>();
    uint64_t ordered_bytes = 0;  // that it has yet to deliver
    Duration took{};             // for its last job
  };

  double head_bytes_per_s() const { return head_bytes_ / to_seconds(interval_); }
  void earn(const OutboxGauge& gauge, Duration elapsed);
  void prefetch();
  void cut_on(Cutter& cutter, std::vector<SliceOrder> orders, const Hold& hold);
  void prefetched(CutPackets made, const Hold& hold);
  Hold hold();

  Runtime& runtime_;
  Store& store_;
  const Plan& plan_;
  Schedule schedule_;
  std::deque<std::pair<Packet, Hold>> ready_;
  std::deque<std::weak_ptr<const Cursors>> holds_;  // oldest first
  uint64_t ready_bytes_ = 0;
  // A new leader reads its whole window for its first mixes, which must not hold up the rest.
  Cutter plain_{{"link-cut", Priority::bulk}};
  Cutter mixer_{{"link-mix", Priority::bulk}};
  uint64_t ready_bytes_max_ = plan_.file_bytes_max;
  uint64_t head_bytes_ = kUsualHeadBytes;
  Duration interval_ = plan_.tick;  // between files
  LinkCredit link_;
  Credit reserved_;  // what a backlog or a resend may send beyond the allowance
  Duration loaded_at_;
  Lifetime lifetime_;
};

}  // namespace weir
