// An office node's listeners for UDP diodes.
#pragma once

#include "link/udp/mount.h"

namespace weir::office {

class Office;

Status check_udp(const Settings& settings);
Result<std::unique_ptr<UdpMount>> mount_udp(Host& host, Office& office);

}  // namespace weir::office
