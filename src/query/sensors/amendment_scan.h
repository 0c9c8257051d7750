#pragma once

#include "query/page.h"
#include "query/sensors/sensor_catalog.h"
#include "store/read/snapshot.h"

namespace weir {

// A row for each amendment of a series, withdrawn or not.
struct AmendmentScan {
  enum Cells : uint8_t {
    value,
    until_ns,
    number,
    kind,
    actor,
    reason,
    recorded_ns,
    withdrawn_by,
    withdrawn_reason,
    withdrawn_ns
  };
};

Status scan(const Snapshot&, const Selection&, const AmendmentScan&, const SensorCatalog&,
            PageBuilder&);

}  // namespace weir
