// The settings of `weir plant`.
#pragma once

#include "node/node_config.h"
#include "plant/log_node.h"
#include "plant/plant.h"

namespace weir {

// Reads the keys that the settings name, and changes nothing. An error says where to look.
// Empty unless this node is its plant's log node.
Result<std::optional<LogNode::Options>> read_log_node_options(const Settings& settings,
                                                              const NodeConfig& node);
Result<PlantOptions> read_plant_options(const Settings& settings, const NodeConfig& node);
// As for ReplicaOptions, on a link with this budget.
Result<Duration> read_plant_retention(const Settings& settings, const Budget& budget);

}  // namespace weir
