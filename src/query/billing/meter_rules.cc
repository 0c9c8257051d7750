#include "query/billing/meter_rules.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Amount kMillion = 1'000'000;
// A wide tolerance is meant for a meter that is read off the hour, and excuses no freeze.
constexpr Duration kBriefMax = 1min;
// Beyond any reading, and small enough to multiply by a count of steps.
constexpr Amount kMillionthsMax = Amount{1} << 96;

Amount scaled(Sensor::Millionths declared, uint64_t scale) {
  return std::min(declared, kMillionthsMax / scale) * scale;
}

}  // namespace

MeterRules rules_of(const Metering& metering, const Sensor& sensor, uint64_t fraction,
                    std::span<const int64_t> steps_ns) {
  MeterRules rules{.unit = Amount{metering.scale} * fraction,
                   .modulus = Amount{metering.modulus} * fraction,
                   .rests_ns = metering.rests_ns,
                   .brief_ns = std::min(metering.tolerance_ns, kBriefMax.count()),
                   .fillers = metering.fillers.value_or(sensor.fillers)};
  if (!rules.rests_ns && sensor.rests) rules.rests_ns = sensor.rests->count();
  const Amount millionths_each = kMillion / fraction;
  if (rules.modulus == 0 && sensor.modulus) {
    // A modulus that is not whole gives no whole rise, so its roll-over stays a fall.
    const Amount modulus = scaled(*sensor.modulus, metering.scale);
    if (modulus % millionths_each == 0) rules.modulus = modulus / millionths_each;
  }
  if (metering.energy_max != 0) {
    rules.limit = {Amount{metering.energy_max} * fraction, metering.step_ns, metering.tolerance_ns,
                   steps_ns};
  } else if (sensor.energy_max) {
    const Amount most = scaled(*sensor.energy_max, metering.scale);
    rules.limit = {(most + millionths_each - 1) / millionths_each, kQuarterHour.count(),
                   metering.tolerance_ns};
  }
  return rules;
}

}  // namespace weir
