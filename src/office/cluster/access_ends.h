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

// Adds to a patch of `directory` all that follows from its changes to tokens and keys.
void complete_access(Patch& patch, const Directory& directory);

// The patch that gives `agreed` what `known` has beyond it, of tokens and keys. Empty if nothing.
std::optional<Patch> unrecorded_access(const Directory& known, const Directory& agreed);

// The keys, of any source, that a command has ever revoked or retired.
std::vector<KeyId> ended_keys(const Directory& directory);

// `access` as it would be had its list left out nothing of `listed`.
Access without_what_was_left_out(Access access, const Access& listed);

}  // namespace weir::office
