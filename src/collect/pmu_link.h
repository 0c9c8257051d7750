// The network side of `weir collect`: one PMU or concentrator, or one port that several send to.
#pragma once

#include "collect/device.h"
#include "collect/pmu_register.h"
#include "net/address.h"

namespace weir {

struct PmuAddress {
  enum class Way : uint8_t { tcp, udp, listen };

  // Such as c37118://HOST:PORT/ID.
  static Result<PmuAddress> parse(const std::string& url);

  std::string url;
  Way way = Way::tcp;
  std::string host;
  uint16_t port = 0;
  uint16_t stream = 1;
  bool has_cfg_3 = false;
  // Where its data comes by UDP, if only commands and configurations go by TCP.
  std::optional<Address> data;
  std::string interface;  // on which to join a multicast group; by the routes if empty
};

class PmuDevice final : public Device {
 public:
  PmuDevice(std::string name, PmuAddress address, c37118::PmuRegister& pmus)
      : Device(std::move(name)), address_(std::move(address)), pmus_(pmus) {}

  void run(const std::stop_token& stop, const Outlet& outlet) override;

 private:
  class Session;

  const PmuAddress address_;
  c37118::PmuRegister& pmus_;
};

}  // namespace weir
