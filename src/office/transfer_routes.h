#pragma once

#include "node/host.h"
#include "office/office.h"

namespace weir::office {

// Has the node's transfers go over sockets of their own: with its peers through the peer port, and
// with its gateways through the client port. It also mounts the door's other routes.
void mount_transfers(Host& host, Office& office);

}  // namespace weir::office
