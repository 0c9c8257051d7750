// Decides when a replica fills its holes from a peer.
#pragma once

#include <map>
#include <set>

#include "store/exchange/exchange.h"
#include "store/office_store.h"

namespace weir::office {

class PeerRepair {
 public:
  struct Peer {
    Holdings holdings;
    bool open = false;
    Duration silent_for{};
  };

  PeerRepair(Runtime& runtime, SpanExchange& exchange, OfficeStore& store)
      : runtime_(runtime), exchange_(exchange), store_(store) {}

  // Replicas get the same files at nearly the same time, so one that is a little behind is not in
  // need. Pulls from a peer whose holdings of `patience` ago the store still lacks.
  void tick(const std::map<NodeName, Peer>& peers, Duration patience);

  bool has_pulled_lately() const;
  // Whether the store has at some time had all that this peer had, or all that it could take of it.
  bool was_level_with(const NodeName& peer) const { return level_with_.contains(peer); }
  void forget_level_with(const NodeName& peer) { level_with_.erase(peer); }
  // At the last pull.
  bool lacks_room() const { return lacks_room_; }
  // Those whose spans did not continue this store's applied history, at the last try.
  const std::set<NodeName>& contradicting() const { return contradicting_; }

 private:
  struct Need {
    Holdings holdings;
    Duration since{};
  };

  std::vector<NodeName> due_peers(const std::map<NodeName, Peer>& peers, Duration patience) const;
  void pull(const NodeName& peer, const Holdings& holdings, std::vector<NodeName> helpers);

  Runtime& runtime_;
  SpanExchange& exchange_;
  OfficeStore& store_;
  std::map<NodeName, Need> needs_;
  std::map<NodeName, Duration> failed_at_;
  NodeName pulling_from_;
  Duration pulled_at_ = Duration::min();  // when the last pull began
  std::set<NodeName> contradicting_;
  std::set<NodeName> level_with_;
  bool lacks_room_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
