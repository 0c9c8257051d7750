// An office node's HTTP interface, but for SQL.
#pragma once

#include "node/host.h"
#include "office/office.h"

namespace weir::office {

// Also connects the host's tokens, metrics and alarms. Both must live as long as the node serves.
void mount_office(Host& host, Office& office);

}  // namespace weir::office
