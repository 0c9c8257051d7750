// How a node knows that a key which signed a file has not been revoked behind its back.
//
// A key's revocation succeeds only once it has passed a barrier, and most of the office's members
// have it. So a node may take files while it has lately passed a barrier, or is in step with half
// of the members: either would have told it. In the second case it also needs half of the keepers,
// or the rest could change who the members are, and most of the source's replicas, to store the
// files. Those replicas alone prove nothing, since the rest of the office can replace them.
//
// A node needs Roster::kDownAfter to notice that it has lost touch, and the revocation waits that
// out. A node that was frozen for some of that time trusts only the reports that answer one of its
// own from after it woke, or from the last 3 s.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Whether the node `self`, whose copy of the directory that is, may take the source's files.
bool knows_keys_of(const SourceRecord& source, const NodeName& self, const Directory& directory,
                   const Roster& roster);

// `unavailable` unless most members have `version` of the directory on their disks.
Status check_most_members_know(uint64_t version, const Directory& directory, const Roster& roster);

}  // namespace weir::office
