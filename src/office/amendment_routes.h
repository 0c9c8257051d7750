// The routes behind `weir amend` and `weir withdraw`.
#pragma once

#include "node/host.h"
#include "office/office.h"
#include "sql/protocol/session.h"

namespace weir::office {

void mount_amendment_routes(Host& host, Office& office, SqlEngine& sql);

}  // namespace weir::office
