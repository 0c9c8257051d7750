// How a node knows that a key which signed a file has not been revoked behind its back.
//
// A key's revocation succeeds only once it has passed a barrier, and most of the source's replicas
// have it. So a node may take that source's files while it has lately passed a barrier, or is in
// step with most of those replicas: either would have told it. A node needs Roster::kDownAfter to
// notice that it has lost touch, and the revocation waits that out. A node that was frozen for some
// of that time trusts only the reports that answer one of its own from after it woke, or from the
// last 3 s.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Whether the node `self`, whose copy of the directory that is, may take the source's files.
bool knows_keys_of(const SourceRecord& source, const NodeName& self, const Directory& directory,
                   const Roster& roster);

// `unavailable` unless most of the source's replicas have `version` of the directory on their
// disks.
Status check_replicas_know(uint64_t version, const SourceRecord& source, const Roster& roster);

}  // namespace weir::office
