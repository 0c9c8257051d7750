// Gives a node its SQL: POST /sql for clients, the scan service for its peers, and the workers.
#pragma once

#include <memory>

#include "node/host.h"
#include "query/sources.h"
#include "sql/protocol/session.h"

namespace weir {

// Call once, before `host.run()`. `host` and `sources` must outlive the result, which must live
// as long as the node serves. A further front end, such as PostgreSQL's, opens sessions on it.
Result<std::unique_ptr<SqlEngine>> mount_sql(Host& host, Sources& sources);

}  // namespace weir
