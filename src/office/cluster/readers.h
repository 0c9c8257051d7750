// Which replica of each chain a query should ask first.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/path_watch.h"
#include "office/cluster/roster.h"
#include "query/sources.h"

namespace weir::office {

// Among sound replicas, all nodes prefer the same one, since only a replica that is read pays for
// bundling, and each node is first for an equal share.
class Readers {
 public:
  // `nodes` gives the addresses.
  void adopt(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes);
  // Puts each chain's replicas in order, and says whether that has changed. A sound node reports
  // at least every `report_interval`. It looks only at the chains that have `news`, unless a node's
  // condition has changed.
  bool rank(const Roster& roster, const PathWatch& paths, Duration report_interval,
            const std::set<std::string>& news);

  // Every source with its replicas, best first.
  const std::vector<SourceLocation>& ranked() const { return ranked_; }
  bool lacks_replicas(const std::string& source) const;

 private:
  bool rank_chain(size_t chain, const Roster& roster, const PathWatch& paths, Duration late);

  std::vector<SourceLocation> preferred_;  // the order while all are sound
  std::vector<SourceLocation> ranked_;
  std::map<NodeName, std::array<bool, 5>> node_faults_;  // as of the last ranking
};

}  // namespace weir::office
