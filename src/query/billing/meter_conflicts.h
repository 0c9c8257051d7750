// The times at which what a meter read depends on the order of two histories
// (store/lineage/conflicts.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/billing/meter_history.h"

namespace weir {

using MeterConflicts = absl::flat_hash_map<SeriesId, ConflictTimes>;

// A conflict of a meter's quality or serial number counts from that field's sample before it to the
// one after it.
Result<MeterConflicts> read_conflicts(const MeterScan& scan, const std::vector<SeriesId>& meters);

}  // namespace weir
