#pragma once

#include <optional>
#include <vector>

#include "query/page.h"
#include "query/scan/quality_filter.h"
#include "query/sensors/sensor_catalog.h"
#include "store/read/snapshot.h"

namespace weir {

// A row for each series and bucket [edges_ns[i], edges_ns[i + 1]), with the time of its start.
// The means are weighted by time, over the share of the bucket in which a value was in force.
// They are null, with a `reason`, if they depend on a `hold` that nobody has declared, or on
// expired rows. A declared hold that runs out covers nothing.
struct TrendScan {
  enum Cells : uint8_t { samples, mean, mean_linear, coverage, min, min_ns, max, max_ns, reason };
  std::vector<int64_t> edges_ns;
  int64_t horizon_ns = 0;  // no value is carried past this
  std::optional<QualityFilter> quality;
  // These outrank the sensor catalog.
  std::optional<int64_t> hold_ns;  // how long a value lasts; see also polling_period.h
  std::optional<std::vector<double>> fillers;
};

Status scan(const Snapshot&, Selection, const TrendScan&, const SensorCatalog&, PageBuilder&);

}  // namespace weir
