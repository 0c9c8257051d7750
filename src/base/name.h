#pragma once

#include <string_view>

#include "base/status.h"

namespace weir {

// Of a source or a node, which is also a folder's name and a part of settings' keys.
Status check_name(std::string_view name);

}  // namespace weir
