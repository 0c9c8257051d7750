#pragma once

#include "node/host.h"
#include "office/office.h"

namespace weir::office {

// POST /admin/cold, for `weir cold`.
void mount_cold_route(Host& host, Office& office);

}  // namespace weir::office
