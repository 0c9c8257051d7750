// The replicas of one chain, as a node's door sees them. A replica has peer_progress.h.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// A view: all that it refers to must outlive it.
struct ChainPeers {
  const NodeName& self;
  const std::string& source;
  const Placement& placement;
  const Roster& roster;

  std::vector<NodeName> replicas() const { return without_self(placement.replicas); }
  // The same, and any node that is joining them.
  std::vector<NodeName> holders() const { return without_self(placement.holders()); }
  // Null if that node is down, or has no copy.
  const ReplicaReport* report_of(const NodeName& peer) const {
    return roster.replica_on(peer, source);
  }

  std::vector<NodeName> without_self(std::vector<NodeName> nodes) const {
    std::erase(nodes, self);
    return nodes;
  }
};

}  // namespace weir::office
