// Which replicas a ruling waits for.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// The reports of the open replicas, but for those that cannot become level with the others: one on
// a stuck node, and one that stays behind while none moves, as on a full disk. Those count as down,
// which is safe as long as a majority is left.
std::vector<const ReplicaReport*> ruling_replicas(const std::string& source,
                                                  const Placement& placement, const Roster& roster);

// The latest `complete_through` of those in the newest era. One that has not come to a break still
// gives the time which the ruling took back.
std::optional<int64_t> complete_through_among(const std::vector<const ReplicaReport*>& reports);

}  // namespace weir::office
