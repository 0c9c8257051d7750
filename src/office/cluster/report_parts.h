// Which of a node's replicas go into a report. With a thousand chains, each node would otherwise
// decode all three thousand replicas several times a second, though it acts on few of them.
//
// A node with only a few replicas always tells of all. Any other tells
//
//     in every report    of those that the receiver acts on, if they are at work or have changed
//     every 4 ticks      of all that it acts on, and of all that have just changed
//     every 24 ticks     of all
//
// A receiver acts on the chains that it holds or takes the files of, and the leader on those that
// it moves. It keeps the others from the earlier reports (Roster::record).
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

inline constexpr size_t kFewReplicas = 16;

// Whether it is open, and has nothing that another replica should act on. It may be silent or
// lag: if that woke it, an overloaded office would add to its own load.
bool is_at_ease(const ReplicaReport& replica);
// Whether that is so of all the chain's replicas that are up, and none is moving.
bool is_at_ease(const std::string& source, const Placement& placement, const Roster& roster);

struct ReportPart {
  std::vector<SharedBytes> replicas;  // each a pair of a source and its ReplicaReport
  bool is_partial = false;

  Status add_to(NodeReport& report) const;
};

class ReportParts {
 public:
  // Call it with each tick's report, before the roster has it.
  void note(const NodeReport& report);
  // `own` is the roster's report of this node, which has all its replicas.
  ReportPart part_for(const NodeName& node, const NodeName& self, const NodeReport& own,
                      const Directory& directory, const Roster& roster);

 private:
  struct OwnReplica {
    std::string gist;
    bool is_at_work = false;
    uint64_t news_until = 0;  // this and those below are sequence numbers
    uint64_t encoded_at = 0;
    SharedBytes encoded;
  };
  struct Receiver {
    uint64_t boot = 0;
    uint64_t whole_at = 0;
    uint64_t shared_at = 0;
  };

  std::map<std::string, OwnReplica> replicas_;
  std::map<NodeName, Receiver> receivers_;
};

}  // namespace weir::office
