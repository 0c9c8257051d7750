// Decides which of a meter's readings can be billed (journal/billing.md has the reasons).
//
// A register only rises, and no faster than its meter's load allows. Readings that keep to this
// form a stretch, and anything else is a break between two stretches:
//
//     5000 5010 5020 | 1421 | 5040 5050 | 90000 90010 | 3 13
//
// The meter went on from 5020 as if 1421 had never been, so that is a glitch and is ignored. It did
// not come back from the other two breaks, so what it took across them is unknown.
//
// A step within a stretch is unknown too if the readings fit a second amount: the register had time
// for one more whole turn, or the serial number may have changed in it.
#pragma once

#include "query/energy_limit.h"
#include "query/meter_exchanges.h"
#include "query/meter_history.h"

namespace weir {

// Sets the flags of the readings, which `read_meters` gave for the same `metering` and `fraction`.
void check_readings(std::span<Reading> readings, std::span<const Exchange> exchanges,
                    const Metering& metering, const EnergyLimit& limit, uint64_t fraction);

}  // namespace weir
