// Finds the readings that may be behind the meter, because a collector repeated its last value.
//
// A meter at rest and a frozen value both give a standstill, and no reading tells them apart:
//
//     a rest, then a burst      rises  10 10 10 0 0 0 40 10
//     a freeze that catches up  rises  10 10 10 0 0 0 40 10
//
// So only the declared `rests` vouches for a standstill (docs/use/billing.md).
#pragma once

#include "query/billing/meter_load.h"

namespace weir {

// A register may be catching up while it runs this much faster than it did in the steps before its
// standstill. At that pace it makes up for the standstill in four times its length. The load may
// have been higher meanwhile, so the doubt can also last for a number of readings.
inline constexpr double kCatchUpRatio = 1.25;
inline constexpr size_t kCatchUpReadings = 64;

// Readings `first` to `last` are equal, and nothing vouches for them.
struct Standstill {
  size_t first = 0;
  size_t last = 0;
  size_t lags_through = 0;  // the last reading with which a catch-up may not have been over
  bool is_abrupt = false;   // it begins or ends with a fall or a leap
};

// `readings` have no stray ones among them, and their breaks have been flagged. If `is_cut`, they
// may begin or end in the middle of a standstill that is longer than `rests`.
std::vector<Standstill> doubted_standstills(const Readings& readings, const MeterRules& rules,
                                            bool is_cut);

}  // namespace weir
