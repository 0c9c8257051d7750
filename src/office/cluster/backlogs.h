// Which replicas are behind with the packets that wait for them, and what follows from that.
//
// All three replicas get a chain's packets for as long as the office has room. But two make a
// majority. So when packets queue up, the replica that is furthest behind is the chain's **third
// copy**, and gives way to those that a majority is waiting for. Its packets stay in the queue.
//
// Any node works this out afresh from the reports. Nodes that disagree for a moment only shift a
// little traffic.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// The replica that is planned to be last: counting round from the node where the files land.
const NodeName& third_replica(const Placement& placement, const std::optional<NodeName>& landing);

class Backlogs {
 public:
  Backlogs(const Directory& directory, const Roster& roster);

  // Whether packets have queued up for that replica, while two others are sound and ahead of it.
  bool is_third(const std::string& source, const NodeName& node) const;
  // Whether it should get none for now, since it would slow a replica that is no third copy.
  bool gives_way(const std::string& source, const NodeName& node) const;

 private:
  struct Queue {
    NodeName holder;
    NodeName taker;
  };

  std::map<std::string, NodeName> thirds_;              // by source
  std::map<std::string, std::vector<Queue>> queues_;    // by source
  std::map<NodeName, std::set<NodeName>> holders_for_;  // by taker
  std::set<NodeName> needed_;                           // the takers that a majority is waiting for
  std::set<NodeName> crowded_;  // the holders of such queues, if their diodes leave little room
};

// The replica of one chain that `Backlogs::is_third` would name.
std::optional<NodeName> third_copy_of(const std::string& source, const Placement& placement,
                                      const Roster& roster);

}  // namespace weir::office
