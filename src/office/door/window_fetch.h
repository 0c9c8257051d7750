// Copies a span of the plant's window from a replica, for a gateway that needs it to solve others.
#pragma once

#include "office/door/messages.h"

namespace weir::office {

// Tries `nodes` in order. `wanted.path` is where the file is made; after a failure there is none.
void fetch_from_window(Environment environment, Calls& pieces, std::vector<NodeName> nodes,
                       WindowPiece wanted, Callback<Status> done);

}  // namespace weir::office
