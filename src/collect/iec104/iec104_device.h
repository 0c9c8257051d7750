// An RTU or station gateway that speaks IEC 60870-5-104.
#pragma once

#include "collect/device.h"
#include "collect/iec104/outstation.h"
#include "collect/iec104/session.h"
#include "net/address.h"
#include "net/socket.h"

namespace weir::iec104 {

struct LinkOptions {
  // Redundant ways to one device. All are kept open, and data comes by one at a time.
  std::vector<Address> addresses;
  TlsContext tls;
  Timers timers;
  Duration interrogate_every{};
  Duration counters_every{};
};

class Iec104Device final : public Device {
 public:
  Iec104Device(std::string name, LinkOptions options, Outstation outstation)
      : Device(std::move(name)), options_(std::move(options)), outstation_(std::move(outstation)) {}

  void run(const std::stop_token& stop, const Outlet& outlet) override;

 private:
  class Connection;

  void keep_connected(const std::stop_token& stop, const Address& address, const Outlet& outlet);

  const LinkOptions options_;
  std::mutex active_;  // is held by the connection that takes the data
  Outstation outstation_;
};

}  // namespace weir::iec104
