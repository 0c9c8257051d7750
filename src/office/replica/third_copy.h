// Decides whether a replica sits a catch-up out. Two replicas make a majority, so when many chains
// catch up at once, a node gives its network and disk to those that it is needed for. For its other
// chains it takes no sealed packets, and copies the finished spans from a peer afterward. It copies
// at once if either peer fails.
#pragma once

#include <vector>

#include "office/cluster/directory.h"

namespace weir::office {

// The replica that can best wait: the last, counting round from the node where the files land.
const NodeName& third_replica(const Placement& placement, const std::optional<NodeName>& landing);

class ThirdCopy {
 public:
  struct Peer {
    bool usable = false;  // open, and lately heard from
    bool solving = false;
    bool copies_later = false;
    bool ahead = false;  // it has spans that this replica lacks
  };
  struct Facts {
    Duration now{};
    bool is_third = false;
    bool solving = false;
    bool node_is_busy = false;  // with another chain's packets
    std::vector<Peer> peers;
    uint64_t stored_bytes = 0;
    Duration catch_up{};  // the budget's
  };

  void tick(const Facts& facts);

  // Whether it takes no sealed packets.
  bool copies_later() const { return state_ == State::waiting || state_ == State::copying; }
  // Whether it takes nothing from its peers either.
  bool waits() const { return state_ == State::waiting; }

 private:
  enum class State : uint8_t {
    current,
    deciding,  // takes packets, in the first moments of a catch-up
    taking,    // and from then on, since what it has begun would go to waste
    waiting,
    copying,
  };

  State next_state(const Facts& facts) const;

  State state_ = State::current;
  Duration since_{};  // the state began, or it last had a reason to last
  uint64_t stored_bytes_ = 0;
};

}  // namespace weir::office
