// Carries bulk packets to the replicas that lack them, as fast as each takes them. Chains take
// turns, so one chain's catch-up cannot crowd out another's.
#pragma once

#include <deque>
#include <map>

#include "office/cluster/requests.h"

namespace weir::office {

class Forwarder {
 public:
  // What waits for one peer. Past it, the chain with the longest queue loses its newest parcel,
  // which that peer then gets from parity or from another replica.
  static constexpr uint64_t kQueuedBytesMax = 96 << 20;

  explicit Forwarder(Calls& calls) : calls_(calls) {}

  // `done` says whether the peer took the parcel. It may run before this returns.
  void send(const NodeName& peer, Parcel parcel, Callback<Status> done);

  uint64_t dropped_bytes() const { return dropped_bytes_; }

 private:
  struct Item {
    Parcel parcel;
    uint64_t bytes = 0;
    Callback<Status> done;
  };
  struct ChainQueue {
    std::deque<Item> items;
    uint64_t bytes = 0;
    uint64_t sent_bytes = 0;  // not yet answered
  };
  struct PeerQueue {
    std::map<std::string, ChainQueue> chains;
    std::string last_served;
    uint64_t bytes = 0;
    uint64_t sent_bytes = 0;
  };

  void drop_from_longest(PeerQueue& queue);
  void pump(const NodeName& peer, PeerQueue& queue);

  Calls& calls_;
  std::map<NodeName, PeerQueue> peers_;
  uint64_t dropped_bytes_ = 0;
};

}  // namespace weir::office
