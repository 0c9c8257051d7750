// Release 0.4.0 speaks a plant's protocol, but cannot read what this one stores. So one of the two
// must stop, and that is the minority.
#pragma once

#include "base/status.h"
#include "node/rollout.h"

namespace weir {

// The least level that this node must report as in force, since a node of 0.4.0 exits when it hears
// of one that it does not know. An error if it is this node that must exit.
Result<uint64_t> level_against_early_releases(const Rollout& rollout);

}  // namespace weir
