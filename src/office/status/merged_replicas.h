// One chain's figures from those of its replicas: as queries get them, and not as the best has
// them.
#pragma once

#include "office/status/overview.h"
#include "office/status/seen_replica.h"

namespace weir::office {

// Fills in `chain`, which has its source. False if no replica can speak for it.
bool merge_replicas(const std::vector<SeenReplica>& seen, const Placement& placement,
                    const Roster& roster, ChainView& chain);

}  // namespace weir::office
