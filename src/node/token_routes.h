#pragma once

#include "node/host.h"
#include "node/tokens.h"

namespace weir {

// Replicates and audits one change (no record revokes `name`), and blocks until it is committed.
// Every node then passes its TokenChanges to `host.tokens().set_changes`. The change has passed
// `check_token_change` on this node, but another may overtake it, so it needs that check again.
using CommitToken = std::function<Status(const std::string& actor, const std::string& name,
                                         const std::optional<TokenRecord>& record)>;

// Refuses a second token of one name, and the revocation of none or of the last admin.
Status check_token_change(const TokenTable& tokens, const std::string& name,
                          const std::optional<TokenRecord>& record);
// Those that never expire.
std::vector<std::string> admins_besides(const TokenTable& tokens, const std::string& name);

// The admin routes behind `weir token add|revoke|list`.
void mount_token_routes(Host& host, const CommitToken& commit);

}  // namespace weir
