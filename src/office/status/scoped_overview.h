#pragma once

#include "net/caller.h"
#include "office/status/overview.h"

namespace weir::office {

// Leaves the scope's chains, and where the nodes are. An alarm of a node or of the office may name
// any source, and the words of a chain's may name any of its series.
void narrow_to(const TokenScope& scope, Overview& overview);

}  // namespace weir::office
