// Tells the tokens and keys that a command has ended from those that a list merely left out
// (access.h). The first stay ended through every restore. The second may have been a drill's
// choice.
#pragma once

#include "link/format/keys.h"
#include "office/cluster/directory.h"

namespace weir::office {

// The ends that the directory shows and has yet to note, as changes to it. `earlier` has keys that
// it once had.
Access unnoted_ends(const Directory& directory, const Access& earlier = {});

// The keys, of any source, that a command has ever revoked or retired.
std::vector<KeyId> ended_keys(const Directory& directory);

// `access` as it would be had its list left out nothing of `listed`.
Access without_what_was_left_out(Access access, const Access& listed);

}  // namespace weir::office
