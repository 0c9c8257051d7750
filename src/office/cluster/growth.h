// An office has one node, or three and more. This turns the first kind into the second.
//
// A lone node grows when it starts with settings that name further nodes. It then serves nothing
// until it has heard them all, and none has a newer directory, since its own disk may be from
// before an earlier growth. Release 0.1 left offices of several nodes with one seat; they take
// the same way.
#pragma once

#include "office/cluster/directory.h"

namespace weir::office {

// The directory with the nodes of `seed` and three seats. Empty if it is not growing. An error
// says why the office cannot run with these nodes.
Result<std::optional<Directory>> grown(const Directory& directory, const Directory& seed);

}  // namespace weir::office
