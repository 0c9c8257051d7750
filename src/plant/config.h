// The settings of `weir plant`.
#pragma once

#include "node/node_config.h"
#include "plant/plant.h"

namespace weir {

// Reads the keys that the settings name, and changes nothing. An error says where to look.
Result<PlantOptions> read_plant_options(const Settings& settings, const NodeConfig& node);

}  // namespace weir
