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
// Whether it also has nothing that another replica should act on. It may be silent or lag: if that
// woke it, an overloaded office would add to its own load.
bool is_at_ease(const ReplicaReport& replica);
// A gist is what the other nodes should hear of as soon as it changes.
void note_in(std::string& gist, const auto&... facts) {
  (ByteWriter(gist).sized(tagged::encode(facts)), ...);
}

class ReportPace {
 public:
  // Call it with each tick's `report`, which has the replicas that took part in that tick. Gives
  // the nodes of `directory` that should get it.
  std::vector<NodeName> due_for(const NodeReport& report, bool replicas_have_news,
                                const NodeName& self, const Directory& directory,
                                const Roster& roster);

  // The longest time between two reports of a sound node to this one.
  Duration interval_max(const Directory& directory) const;

 private:
  bool shares_a_chain(const NodeName& node, const NodeReport* its) const;
  void adopt(const NodeName& self, const Directory& directory);

  std::optional<uint64_t> adopted_;  // the version of the directory for these two
  std::set<std::string> held_;
  std::set<NodeName> partners_;  // which hold any of those too
  std::string gist_;             // of the last report
  uint64_t news_until_ = 0;      // a sequence number
  uint64_t serving_ticks_ = 0;   // for how long this node has said that it has clients
};

}  // namespace weir::office
