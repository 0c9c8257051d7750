// Nodes run as their own user, so a command that root types must leave no file that they cannot
// use. For any other user, these change nothing.
#pragma once

#include <functional>

#include "base/status.h"

namespace weir {

// For good, with that user's groups. A path that is not there yet counts as its nearest folder.
Status become_owner_of(const std::string& path);

// The same, for the length of `work`.
Status as_owner_of(const std::string& path, const std::function<Status()>& work);

}  // namespace weir
