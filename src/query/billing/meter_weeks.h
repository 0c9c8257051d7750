// Judges a meter's readings so that no verdict depends on the period that was asked for.
//
// Time is cut into fixed weeks. Each week is checked (meter_checks.h) together with the readings
// around it, and only the verdicts on its own readings are kept:
//
//     |  -3  |  -2  |  -1  | week |  +1  |  +2  |  +3  |
//
// A side reaches further until it has seen the meter at work. So it shows enough of a meter that is
// read once a month, and whether a standstill is longer than `rests`.
#pragma once

#include "query/billing/meter_history.h"

namespace weir {

inline constexpr int64_t kSideWeeks = 3;
// A meter has been seen at work after this many changes.
inline constexpr size_t kWorkingChanges = 16;

// Most meters need no more than this.
Selection weeks_around(const Metering& metering, std::vector<SeriesId> meters);

// For a total, a calm meter (calm_meters.h) comes with only the readings beside the edges.
enum class Verdicts : uint8_t { of_all_readings, for_a_total };

// Visits each selected series in turn. Its `readings` have their flags, include those beside the
// edges, and reach to a good one on each side of the period if there is one.
Status judge_meters(const MeterScan& scan, const Selection& selection, Verdicts verdicts,
                    absl::FunctionRef<Status(MeterHistory&)> visit);

}  // namespace weir
