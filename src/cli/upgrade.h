#pragma once

#include "cli/target.h"

namespace weir {

// What keeps the site from doing without one more node. Empty if nothing does.
Result<std::vector<std::string>> reasons_to_stop_no_node(const Target& target);

}  // namespace weir
