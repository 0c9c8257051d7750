// A whole Weir on one machine: plants, relays and an office, each node a process of its own.
#pragma once

#include <string>
#include <vector>

#include "demo/layout.h"

namespace weir {

struct DemoOptions {
  std::string folder;
  DemoShape shape;
  double rate = 0;  // samples a second at each substation
  double drop = 0;  // the share of files or datagrams that each relay loses
  std::vector<std::string> overrides;
  bool devices = false;  // see DemoDevices
};

// Returns after SIGINT or SIGTERM, once all that it started has ended.
Status run_demo(const DemoOptions& options);

}  // namespace weir
