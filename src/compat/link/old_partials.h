// The unfinished spans that the solver of releases up to 0.4 kept in `partial/`, for exports and
// for plants up to release 0.3 (docs/internals/formats/gateway.md).
#pragma once

#include <absl/functional/function_ref.h>

#include "base/file_system.h"
#include "link/format/manifest.h"

namespace weir {

// Gives `take` each sound data shard in the solver's `folder`, and removes each file that it has
// taken. Parity and the packets in `unsolved/` go too, since only a plant of release 0.3 could send
// what they wait for. Blocks.
Status take_old_partials(FileSystem& fs, const std::string& folder,
                         absl::FunctionRef<Status(const Term&, std::string_view)> take);

}  // namespace weir
