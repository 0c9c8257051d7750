#pragma once

#include <optional>

#include "query/page.h"
#include "query/scan/quality_filter.h"
#include "query/sensors/sensor_catalog.h"
#include "store/read/snapshot.h"

namespace weir {

// A row for each sample, judged as a trend judges it. One that does not count has no value, and
// `left_out` says why.
struct ReadingScan {
  enum Cells : uint8_t { value, left_out };
  std::optional<QualityFilter> quality;  // outranks the sensor catalog
};

Status scan(const Snapshot&, const Selection&, const ReadingScan&, const SensorCatalog&,
            PageBuilder&);

}  // namespace weir
