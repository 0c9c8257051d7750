// Keeps the hashes of revoked tokens in a file outside a plant node's data folder, so that
// restoring that folder does not bring them back. The office has office/cluster/access.h.
#pragma once

#include "node/node_config.h"
#include "node/tokens.h"

namespace weir {

// Refuses if the data folder has been used with another such file than the node has.
Status check_revoked_file(const NodeConfig& node);

// For a data folder that no node has used, so that it does not pass for an early release's.
Status mark_as_unused(const std::string& data_folder);

// After that check, bars the tokens that the file lists, and from now on adds each revoked one.
Status remember_revoked_tokens(TokenTable& tokens, const NodeConfig& node);

// Makes a lost file anew, with every token of the stopped node but those in `kept`. Returns the
// names of those that it has revoked.
Result<std::vector<std::string>> revoke_all_but(const std::set<std::string>& kept,
                                                const NodeConfig& node);

}  // namespace weir
