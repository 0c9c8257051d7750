// Keeps the hashes of revoked tokens in a file outside a node's data folder, so that restoring
// that folder does not bring them back. A plant uses this. The office has office/cluster/access.h.
#pragma once

#include "node/tokens.h"

namespace weir {

// Bars the tokens that the file at `path` lists, and from now on adds each revoked one to it.
Status remember_revoked_tokens(TokenTable& tokens, const std::string& path);

}  // namespace weir
