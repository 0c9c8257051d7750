#pragma once

#include "sim/run.h"
#include "store/read/snapshot.h"

namespace weir::sim {

// Requires that the snapshot's rollups give the totals and the last values of its raw rows. A read
// that a fault refuses proves nothing.
void check_rollups(Run& run, const Snapshot& snapshot);

}  // namespace weir::sim
