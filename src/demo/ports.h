// Loopback ports that stay free while a node is down, so that its command can start it again.
//
// They lie below the range that the kernel hands to outgoing connections. Other demos are kept off
// them by blocks: a demo listens on the first port of each block that it uses, for as long as it
// runs, and gives the others to its nodes.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/status.h"

namespace weir {

class PortReservation {
 public:
  PortReservation() = default;
  PortReservation(const PortReservation&) = delete;
  ~PortReservation();

  Result<std::vector<uint16_t>> choose(size_t count);
  // Takes up what `choose` gave an earlier run.
  Status reclaim(const std::vector<uint16_t>& ports);

 private:
  bool guard(uint16_t block);

  std::map<uint16_t, int> guards_;  // listening sockets, by port
};

}  // namespace weir
