// A meter or controller that is polled by Modbus TCP, or by RTU frames over TCP. It is only read.
#pragma once

#include "collect/device.h"
#include "collect/modbus/poll_plan.h"
#include "net/address.h"

namespace weir::modbus {

struct LinkOptions {
  Address address;
  uint8_t unit = 1;
  bool has_rtu_frames = false;
  Duration answer_within{};
};

class ModbusDevice final : public Device {
 public:
  ModbusDevice(std::string name, LinkOptions options, PollPlan plan)
      : Device(std::move(name)), options_(std::move(options)), plan_(std::move(plan)) {}

  void run(const std::stop_token& stop, const Outlet& outlet) override;

 private:
  class Connection;

  Status poll_until_failure(const std::stop_token& stop, const Outlet& outlet);
  static Status poll(Connection& connection, std::vector<Read>& reads, std::string& lines);

  const LinkOptions options_;
  PollPlan plan_;
};

}  // namespace weir::modbus
