// GET /sensors/suggest: the sensor catalog, with rules drafted for what it leaves undeclared.
#pragma once

#include "net/http_server.h"
#include "query/sources.h"
#include "sql/protocol/session.h"

namespace weir {

void mount_suggest_route(HttpServer& http, SqlEngine& engine, const Sources& sources);

}  // namespace weir
