// `weir collect`: devices and a port on one side of the spool, and the plant on the other.
#pragma once

#include <functional>

#include "collect/service/collector_options.h"

namespace weir {

// Runs until `is_stopped_within` is true, and then tries for 10 s to empty the spool. It fails if
// lines are left there, or if anything was dropped.
Status run_collector(const CollectorOptions& options, Losses& losses,
                     const std::function<bool(Duration)>& is_stopped_within);

}  // namespace weir
