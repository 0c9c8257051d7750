// Why a chain cannot be read at its point, or why that point cannot advance.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// So that a node's own start, or another's restart, raises no alarm.
inline constexpr Duration kAlarmAfter = 5s;

std::vector<NodeName> down_among(const std::vector<NodeName>& nodes, const Roster& roster);
// Whether too few of the chain's nodes are up for new rows to show.
bool lacks_a_second(const Placement& placement, const Roster& roster);
// Why each replica has long been unable to serve a read. Empty if one can.
std::vector<std::string> read_failures(const std::string& source, const Placement& placement,
                                       const Roster& roster);

std::optional<Alarm> point_alarm(const std::string& source, const Placement& placement,
                                 const Roster& roster);

}  // namespace weir::office
