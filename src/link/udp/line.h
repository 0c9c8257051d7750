// The sums for a UDP diode: how much parity a file needs, and what that leaves of the line's rate.
#pragma once

#include "base/time.h"
#include "link/plan/loss_model.h"
#include "link/udp/datagram.h"

namespace weir {

struct UdpLine {
  double mbit = 1000;  // of the wire, with Ethernet's own bytes
  uint32_t mtu = 1500;
  bool ipv6 = false;
  LossModel losses{0.002, 5};  // of datagrams

  // For a file of at least one byte. The id is left at zero.
  FileCut cut(uint32_t file_bytes) const;
  // The time from one datagram of that file to the next.
  Duration spacing(const FileCut& cut) const;
  // The rate of the largest files that can leave once a `tick`, without a queue building up.
  double file_mbit(Duration tick) const;
};

}  // namespace weir
