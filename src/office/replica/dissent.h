// Whether a replica holds another history than its peers. Reads and repairs both find that out.
#pragma once

#include "office/replica/peer_progress.h"
#include "office/replica/peer_repair.h"
#include "office/replica/quorum_read.h"

namespace weir::office {

class Dissent {
 public:
  Dissent(const PeerProgress& peers, QuorumRead& reads, const PeerRepair& repair)
      : peers_(peers), reads_(reads), repair_(repair) {}

  // Tries a read every three seconds, even when nobody else does, and each second or sooner while
  // anything is amiss. So a replica that went astray finds out, and reads that would fail raise
  // their alarm.
  void tick(Duration now);

  std::set<NodeName> dissenters() const;
  // Whether a majority is open on one history, or has shown it, and this copy holds another.
  bool is_outvoted() const;
  // The same, once the peers have had time to compare with each other as well.
  bool is_outvoted_for_good(Duration now) const;

 private:
  bool is_calm() const;
  bool has_shown_another_history(const NodeName& peer) const;
  bool leads_a_laggard() const;

  const PeerProgress& peers_;
  QuorumRead& reads_;
  const PeerRepair& repair_;
  Duration compared_at_{};
  std::optional<Duration> outvoted_since_;
};

}  // namespace weir::office
