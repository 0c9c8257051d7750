// Whom a node reports to at each tick. A report costs about 0.2 ms at its two ends, so all to all
// at every tick would be a quarter of a small office's work, and grow with the square of a large
// one. So a node reports often only to those that act on it (journal/office-cost.md).
//
//     every tick      to the nodes with which it is filling a gap, or moving a replica
//     promptly        to all while it has news, and to a node that is serving queries or commands
//     every 4 ticks   to the nodes with which it shares a chain
//     every 8 ticks   to the rest
//
// Promptly is every tick in an office of up to eight nodes, and every 4 ticks in a larger one.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Whether it is open, and needs nothing of its peers.
bool is_calm(const ReplicaReport* replica);
// Changes with what the other nodes should hear of at once.
std::string gist_of(const ReplicaReport& replica);

class ReportPace {
 public:
  // Call it with each tick's `report`. Gives the nodes of `directory` that should get it.
  std::vector<NodeName> due_for(const NodeReport& report, const NodeName& self,
                                const Directory& directory, const Roster& roster);

  // The longest time between two reports of a sound node to this one.
  Duration interval_max(const Directory& directory) const;

 private:
  bool has_news(const NodeReport& report, const Directory& directory, const Roster& roster);

  std::string gist_;            // of the last report
  uint64_t news_until_ = 0;     // a sequence number
  uint64_t serving_ticks_ = 0;  // for how long this node has said that it has clients
};

}  // namespace weir::office
