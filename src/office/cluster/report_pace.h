// Whom a node reports to at each tick. In a small office that is everyone. In a large one, reports
// from all to all would cost each node a tenth of a core, so only the nodes that act on a report at
// once get every one. The others get one in four.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// The nodes of `directory`, other than `self`, that should get `report`.
std::vector<NodeName> due_for(const NodeReport& report, const NodeName& self,
                              const Directory& directory, const Roster& roster);

// The longest time between two reports of a sound node.
Duration report_interval_max(const Directory& directory);

}  // namespace weir::office
