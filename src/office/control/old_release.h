// Release 0.4.0 neither looks for a third history, nor names that risk when it leads.
#pragma once

#include "office/cluster/roster.h"
#include "office/control/commands.h"

namespace weir::office {

// Refuses a `new-lineage` that may leave one out unnamed, were `leader` to run it.
Status check_beside_old_release(const OfficeCommand& command, const NodeName& leader,
                                const Directory& directory, const Roster& roster);

}  // namespace weir::office
