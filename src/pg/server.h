#pragma once

#include "node/host.h"
#include "sql/protocol/session.h"

namespace weir {

// Serves PostgreSQL's protocol on `node.pg_listen`, if that is set, once the host runs.
void mount_postgresql(Host& host, SqlEngine& engine);

}  // namespace weir
