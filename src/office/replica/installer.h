// Takes one chain's packets into its store. Live and bulk packets have a reassembler each, so that
// a live span never waits for a sealed one.
#pragma once

#include <deque>

#include "link/receive/reassembler.h"
#include "office/cluster/requests.h"
#include "store/store.h"

namespace weir::office {

class Installer {
 public:
  // `forked` hears of a span from another history.
  Installer(Environment environment, Store& store, const std::string& spool_folder,
            uint64_t spool_bytes_max, std::function<void(Range)> forked);

  // What does not fit in memory is dropped, for a copy or a peer to bring again.
  void take_live(std::vector<Packet> packets);
  // Calls `done` once there is room for more.
  void take_bulk(std::vector<Packet> packets, Calls::Respond<BulkDelivery> done);
  // While paused, nothing more goes to the store.
  void pause(bool paused) { paused_ = paused; }
  void tick();

  bool at_rest() const { return offers_ == 0; }
  // Where the nearest span begins that has had wanted bulk packets in the last moments.
  std::optional<Position> filling_after() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  void take(Reassembler& reassembler, std::vector<Packet> packets);
  void offer(const SpanLabel& label, SharedBytes bytes, Task done);
  void note_outcome(const SpanLabel& label, const Result<Verdict>& verdict);
  void release_senders();

  Runtime& runtime_;
  Store& store_;
  std::function<void(Range)> forked_;
  Reassembler live_;
  Reassembler bulk_;
  bool paused_ = false;
  uint64_t offers_ = 0;
  uint64_t small_offered_bytes_ = 0;
  std::map<Position, Duration> filled_at_;  // by the position after which a span begins
  std::deque<Calls::Respond<BulkDelivery>> waiting_senders_;
  uint64_t installed_bytes_ = 0;
  uint64_t refused_spans_ = 0;
  std::optional<std::pair<Duration, Status>> last_refusal_;
  Lifetime lifetime_;
};

}  // namespace weir::office
