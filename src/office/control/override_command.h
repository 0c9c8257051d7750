// `weir override SOURCE`: an operator's way on for a chain that waits for replicas that are lost.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Drops the replicas that are down or have failed. If none of the others can be read at the board's
// point, it gives that point up too, and the chain goes on from the most that they have. Says what
// it did.
Result<std::string> override_chain(const std::string& name, const Roster& roster,
                                   SourceRecord& source);

}  // namespace weir::office
