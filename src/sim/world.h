// The whole of Weir in one thread, from one seed (docs/internals/simulator.md).
#pragma once

#include "sim/run.h"

namespace weir::sim {

// Builds plants, diodes and an office. Checks the promises while faults rage; then ends the faults
// and requires that the office comes to show exactly what the plants saved.
Outcome simulate(uint64_t seed, const Story& story = {});

}  // namespace weir::sim
