// What has been declared about one register, by a query's arguments or else by the sensor catalog.
#pragma once

#include <span>

#include "query/billing/energy_limit.h"
#include "query/sensors/sensor.h"

namespace weir {

// Its amounts are those of the readings: `fraction` times the scaled register.
struct MeterRules {
  Amount unit = 1;     // of a 1 in the register as it was written
  Amount modulus = 0;  // zero if it has none
  EnergyLimit limit;
  std::optional<int64_t> rests_ns;
  int64_t brief_ns = 0;  // a repeat that is over within this time may be no standstill
  std::vector<double> fillers;
};

// The query's `energy_max` holds for each interval between `steps_ns`, which must outlive the
// rules.
MeterRules rules_of(const Metering& metering, const Sensor& sensor, uint64_t fraction,
                    std::span<const int64_t> steps_ns);

}  // namespace weir
