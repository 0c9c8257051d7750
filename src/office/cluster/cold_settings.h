// The settings `office.cold*` and `office.hot` (docs/operate/cold.md).
#pragma once

#include "office/cluster/options.h"

namespace weir::office {

// Does not touch the store, which may be down. An error names the key and its line.
Status read_cold_settings(const Settings& settings, const NodeConfig& node, OfficeOptions& options);

}  // namespace weir::office
