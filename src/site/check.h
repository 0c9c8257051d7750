// `weir check`: finds what would stop a node, or leave it open, without starting it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "node/node_config.h"

namespace weir {

struct NodeKind {
  std::string name;                   // its command
  std::vector<std::string> sections;  // of the settings that only this kind of node reads
  std::function<Status(const Settings&, const NodeConfig&)> check;
};

// A line that describes the node, or an error with a line for each mistake, by key and line.
Result<std::string> check_node(const Settings& settings, const std::vector<NodeKind>& kinds);

}  // namespace weir
