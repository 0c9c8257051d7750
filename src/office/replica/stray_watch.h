// Whether a replica holds another history than the one that is shown. Its hash at the board's point
// tells. One that has yet to come so far learns it when a peer's spans do not continue its own.
#pragma once

#include "office/replica/board_copy.h"
#include "office/replica/peer_progress.h"
#include "office/replica/peer_repair.h"

namespace weir::office {

class StrayWatch {
 public:
  // The references are the replica's own members.
  StrayWatch(const OfficeStore& store, const BoardCopy& copy, const PeerProgress& peers,
             const PeerRepair& repair)
      : store_(store), copy_(copy), peers_(peers), repair_(repair) {}

  void tick(Duration now);

  // The peers that hold another history than this copy, whichever is right.
  std::set<NodeName> dissenters() const;
  bool is_astray() const;
  // The same for some seconds, beside a peer from which it can copy what is shown.
  bool is_astray_for_good(Duration now) const;

 private:
  bool shows_beyond(const NodeName& peer, Position position) const;

  const OfficeStore& store_;
  const BoardCopy& copy_;
  const PeerProgress& peers_;
  const PeerRepair& repair_;
  std::optional<Duration> astray_since_;
};

}  // namespace weir::office
