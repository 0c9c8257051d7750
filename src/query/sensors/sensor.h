// What people have declared about one series (docs/use/sensors.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "query/scan/quality_filter.h"
#include "query/sensors/alias.h"

namespace weir {

// A member that is absent or empty has not been declared.
struct Sensor {
  // An amount in the register's own unit, before any query's `scale`.
  using Millionths = __int128;
  static constexpr Duration kForever = Duration::max();

  std::optional<Duration> hold;   // how long a value lasts after its sample; positive
  std::optional<Duration> rests;  // the longest standstill of a register to believe; may be zero
  std::optional<Millionths> modulus;     // where the register returns to zero; positive
  std::optional<Millionths> energy_max;  // the most that it rises in a quarter hour; positive
  std::vector<double> fillers;           // values that stand for "no reading"; sorted
  std::string unit;
  std::string description;
  std::optional<QualityFilter> quality;
  std::optional<Alias> alias;

  bool operator==(const Sensor&) const = default;
};

}  // namespace weir
