// Decides the directory's next change of its own accord: each step of moving a replica,
// and the end of a lineage break. Runs on the clerk, and keeps no state.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// A node that is silent or stuck for `replace_after` loses its chains, unless they are
// large. The patch's event, if it has one, lacks only its time.
//
// Looking for a more even load goes through all chains and nodes, so the caller may leave it out.
std::optional<Patch> next_chore(const Directory& directory, const Roster& roster,
                                Duration replace_after, bool evens_out = true);

// Whether the node has a sound copy that it can hand over.
bool can_hand_over(const NodeName& node, const std::string& source, const Roster& roster);

// Active nodes that are up, and so may be given a chain.
std::vector<NodeName> available_nodes(const Directory& directory, const Roster& roster);

}  // namespace weir::office
