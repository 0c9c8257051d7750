// Which replica of each chain a query should ask first.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"
#include "query/sources.h"

namespace weir::office {

// Every source with its replicas, best first. Among sound replicas, all nodes prefer the same one,
// since only a replica that is read pays for bundling, and each node is first for an equal share.
// `nodes` gives the addresses.
std::vector<SourceLocation> rank_readers(const Directory& directory,
                                         const std::map<NodeName, NodeRecord>& nodes,
                                         const Roster& roster);

}  // namespace weir::office
