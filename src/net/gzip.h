#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace weir {

// Inflates one or more gzip members. `may_grow_to(size)` is asked as the output grows, and its
// error ends the work.
Result<std::string> gunzip(std::string_view compressed,
                           const std::function<Status(size_t)>& may_grow_to);

}  // namespace weir
