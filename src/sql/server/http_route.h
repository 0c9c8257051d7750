// POST /sql (docs/use/sql.md).
#pragma once

#include "net/http_server.h"
#include "sql/protocol/session.h"

namespace weir {

void mount_sql_route(HttpServer& http, SqlEngine& engine);

}  // namespace weir
