#pragma once

#include <deque>

#include "base/runtime.h"
#include "consensus/messages.h"

namespace weir::raft {

// One node's proposals, from `add` until their outcome. A leader takes each serial once and in
// order, so repeating a forward is harmless. A proposal goes to a second leader only once it is
// certain that the first did not commit it: when that leader's opening is applied without it.
class Proposals {
 public:
  using Done = Callback<Result<Position>>;

  explicit Proposals(uint64_t proposer) : proposer_(proposer) {}

  size_t waiting_bytes() const { return waiting_bytes_; }
  void add(SharedBytes payload, Duration deadline, Done done);

  // What to send now to the leader whose opening was applied last.
  std::vector<Forward> take_forwards();
  // `taken` is that leader's word.
  void tick(Duration now, ProposalId taken);
  void applied(const EntryHead& head);
  // Entries were skipped, so the fate of what was sent cannot be learned.
  void abandon_sent();
  void abandon_all(const Status& cause);

 private:
  struct Waiting {
    uint64_t serial = 0;
    SharedBytes payload;
    Duration deadline{};
    Done done;
  };

  void finish_oldest(Result<Position> outcome);

  uint64_t proposer_;
  std::deque<Waiting> waiting_;  // with consecutive serials
  size_t waiting_bytes_ = 0;
  uint64_t newest_ = 0;
  uint64_t sent_ = 0;    // the newest serial that this leader was ever sent
  uint64_t resume_ = 0;  // sending continues after this serial
  uint64_t taken_ = 0;
  unsigned stalled_ticks_ = 0;
};

}  // namespace weir::raft
