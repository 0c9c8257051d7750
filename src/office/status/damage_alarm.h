// A damaged file comes from a peer. If every replica's copy is damaged, only the plant can help.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// With the resend code for the first such range of the newest lineage.
std::optional<ChainAlarm> damage_alarm(const std::string& source, const Placement& placement,
                                       const Roster& roster);

}  // namespace weir::office
