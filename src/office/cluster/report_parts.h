// Which of a node's replicas go into a report. A report has only what has changed since the last
// one to that node, so a chain in which nothing happens is in none. A replica is told of
//
//     in the next report   if it has news, or if the receiver acts on it and it has had a tick
//     every 2.4 s          if its figures have moved
//     every 32 s           if it is silent, since the receiver can tell how those move
//
// A receiver acts on the chains that it holds or takes the files of, and the leader on those that
// it moves. One that has missed a report says so in its echo, and gets all. So does everyone, each
// time, from a node with only a few replicas.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

inline constexpr size_t kFewReplicas = 16;

struct ReportPart {
  std::vector<SharedBytes> replicas;  // each a pair of a source and its ReplicaReport
  uint64_t follows = 0;               // as in NodeReport

  Status add_to(NodeReport& report) const;
};

class ReportParts {
 public:
  // Call it with each tick's report, which has the replicas that took part in that tick. Returns
  // whether any has another gist.
  bool note(const NodeReport& report);
  // Call it for each report that `node` sends.
  void hear(const NodeName& node, uint64_t its_boot, const Echo& echo);
  // For the report that was noted last, which `roster` has by now as that of `self`.
  ReportPart part_for(const NodeName& node, const NodeName& self, const Directory& directory,
                      const Roster& roster);

 private:
  // Times are the numbers of reports.
  struct OwnReplica {
    uint64_t gist = 0;
    uint64_t lag_corrections = 0;
    bool is_silent = false;
    uint64_t made_at = 0;
    uint64_t news_at = 0;
    SharedBytes encoded;  // once it has been needed
  };
  struct Receiver {
    uint64_t boot = 0;
    bool lacks_some = true;
    uint64_t sent_at = 0;
    uint64_t whole_at = 0;
    uint64_t moving_at = 0;  // when it last had all that are not silent
    uint64_t silent_at = 0;
  };

  uint64_t now_ = 0;
  std::map<std::string, OwnReplica> replicas_;
  std::map<NodeName, Receiver> receivers_;
};

}  // namespace weir::office
