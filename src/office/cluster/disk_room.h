// Whether a node's disk can take another chain. A move that filled it would stop the chains that
// are there already.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Whether `node` can hold all of `source`, and of the chains that are moving to it, with a tenth of
// what it would then store to spare. A move that has begun goes on with half of that.
bool has_room_for(const std::string& source, const NodeName& node, const Directory& directory,
                  const Roster& roster);

}  // namespace weir::office
