#pragma once

#include "node/host.h"
#include "sql/protocol/session.h"

namespace weir {

namespace signin {
class Passwords;
}

// Serves PostgreSQL's protocol on `node.pg_listen`, if that is set, once the host runs. With
// `people`, a user who is no token is asked for their company's password.
void mount_postgresql(Host& host, SqlEngine& engine, signin::Passwords* people = nullptr);

}  // namespace weir
