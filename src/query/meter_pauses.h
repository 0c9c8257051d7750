// Tells a meter at rest from a collector that repeats its last value.
//
// Both give a standstill. After a freeze, the next rise holds all that the meter took meanwhile:
//
//     a rest     10 10 10 0 0 0 10 10
//     a freeze   10 10 10 0 0 0 40 10
//
// A standstill is in doubt unless the readings show that it was a rest, in one of three ways:
//
//  - it ends with a plain rise, which is too small to make up for it and does not stand out;
//  - it ends as this meter's other rests do, such as with a boiler's burst;
//  - its end is not seen, but the meter is used to resting at that time and for that long.
//
// journal/freeze-billed-as-a-rest.md has the reasons, and what it costs.
#pragma once

#include "query/meter_load.h"

namespace weir {

// Readings `first` to `last` have the same value, for longer than the register takes to change.
struct Pause {
  size_t first = 0;
  size_t last = 0;
  size_t lagging = 0;  // readings after it with which a catch-up would not yet be over
  bool is_rest = false;
};

// `readings` have no stray ones among them, and a step with a flag of kRiseUnknown is a break.
// `may_turn` tells whether a catch-up by whole turns could have passed for the rise after a pause.
std::vector<Pause> judge_pauses(const Readings& readings, const MeterLoad& load, Amount modulus,
                                absl::FunctionRef<bool(const Pause&)> may_turn);

}  // namespace weir
