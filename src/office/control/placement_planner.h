// Decides the directory's next change of its own accord: each step of moving a replica or a seat,
// and the end of a lineage break. Runs on the directory's leader, and keeps no state.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// A node that is silent or stuck for `replace_after` loses its chains and its seat. The patch's
// event, if it has one, lacks only its time.
std::optional<Patch> next_chore(const Directory& directory, const Roster& roster,
                                Duration replace_after);

// Active nodes that are up, and so may be given a chain or a seat.
std::vector<NodeName> available_nodes(const Directory& directory, const Roster& roster);

}  // namespace weir::office
