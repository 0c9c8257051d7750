#pragma once

#include "node/host.h"
#include "node/tokens.h"

namespace weir {

// Replicates and audits one change (no record revokes `name`), and blocks until it is committed.
// Every node then passes its TokenChanges to `host.tokens().set_changes`.
using CommitToken = std::function<Status(const std::string& actor, const std::string& name,
                                         const std::optional<TokenRecord>& record)>;

// The admin routes behind `weir token add|revoke|list`.
void mount_token_routes(Host& host, const CommitToken& commit);

}  // namespace weir
