// Spares most meters the judging of each reading (meter_weeks.h), when only a total is wanted.
//
// A meter is **calm** if bounds on its rises and standstills prove that judging would flag no step
// of the period, and let no reading at its edges lag. Rollups keep such bounds
// (store/rollup/climb.h), so only the hour before each edge is read from raw rows. A meter that is
// not shown to be calm is judged, and so the bill is the same either way. Any new rule of judging
// needs its bound here.
#pragma once

#include <map>

#include "query/billing/meter_exchanges.h"
#include "query/billing/meter_history.h"

namespace weir {

// The histories have only the readings beside the two edges. `range` is of whole weeks, unless it
// `ends_at_horizon`.
Result<std::map<SeriesId, MeterHistory>> read_calm_meters(const MeterScan& scan,
                                                          const Selection& range,
                                                          bool ends_at_horizon,
                                                          const SiblingFields& serials);

}  // namespace weir
