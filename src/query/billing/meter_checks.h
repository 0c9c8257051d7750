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

#include "query/billing/meter_exchanges.h"
#include "query/billing/meter_history.h"

namespace weir {

// A glitch may last for any time, but not count like a meter: that would be a temporary one.
inline constexpr size_t kGlitchStretchesMax = 8;
inline constexpr size_t kGlitchRisesMax = 3;

// Gives the readings their verdict, and returns the standstills that make some of them lag.
// `is_cut` is as in meter_standstills.h.
std::vector<Stop> check_readings(std::span<Reading> readings, std::span<const Exchange> exchanges,
                                 const MeterRules& rules, const ExpiredFields& expired,
                                 bool is_cut);

}  // namespace weir
