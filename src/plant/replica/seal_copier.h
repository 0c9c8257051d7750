// Spares a follower the merging of its seals. It holds the store's own sealing back, and fetches
// each sealed span from a peer that has it; the store checks that against its live spans. If none
// comes in time, or it is wrong, the store seals by itself after all.
#pragma once

#include "plant/peer_reports.h"
#include "store/exchange/exchange.h"

namespace weir {

class SealCopier {
 public:
  // `disagreed` hears of a sound span that does not hold this node's rows.
  SealCopier(Runtime& runtime, Store& store, SpanExchange& exchange, const PeerReports& reports,
             Duration seal_interval, std::function<void(const Status&)> disagreed);

  // Only a node that follows a leader can expect a peer to seal.
  void set_following(bool following);
  // The store has applied the live span that closes a seal at `last`.
  void seal_closed(Position last);

  uint64_t copied_seals() const { return copied_seals_; }

 private:
  void poll();
  void copy_from(const NodeName& peer, Position through);
  void give_up();
  bool holds() const;

  Runtime& runtime_;
  Store& store_;
  SpanExchange& exchange_;
  const PeerReports& reports_;
  Duration patience_;
  std::function<void(const Status&)> disagreed_;
  std::map<Position, Duration> closed_at_;  // of the seals that are no files yet
  Position own_through_;                    // up to here, the store seals by itself
  bool following_ = false;
  bool copying_ = false;
  uint64_t copied_seals_ = 0;
  Lifetime polling_;
  Lifetime lifetime_;
};

}  // namespace weir
