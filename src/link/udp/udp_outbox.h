// The outbox of a diode that passes only UDP: it sends each file as datagrams, at the line's pace.
#pragma once

#include "link/outbox/outbox.h"
#include "link/udp/line.h"
#include "net/address.h"

namespace weir {

// `put` returns once the file has begun to leave, so the next is coded while the line is busy.
// Only this machine's own errors show: nothing that comes back is read.
std::unique_ptr<Outbox> udp_outbox(Address to, const UdpLine& line);

}  // namespace weir
