#pragma once

#include <functional>

#include "cli/target.h"

namespace weir {

// Runs `revoke`, and then names the nodes that it cannot have reached.
Status revoke_and_name_absent(const Target& target, const std::function<Status()>& revoke);

}  // namespace weir
