// A made-up bay for the demo: an RTU that speaks IEC 60870-5-104, whose breaker trips twice a
// minute, and a meter that speaks Modbus. Each serves one collector at a time, on a thread.
#pragma once

#include <thread>

#include "demo/layout.h"

namespace weir {

class DemoDevices {
 public:
  DemoDevices() = default;
  DemoDevices(const DemoDevices&) = delete;

  // Writes a collector's files into `folder`, and gives the command that runs it.
  Result<std::vector<std::string>> start(const std::string& folder, const DemoSubstation& plant,
                                         const std::string& token);

 private:
  using Serve = void (*)(int connection, const std::stop_token& stop);

  Result<uint16_t> listen(Serve serve);

  std::vector<std::jthread> threads_;
};

}  // namespace weir
