#pragma once

#include "base/time.h"

namespace weir::gateway {

struct LandingOptions {
  std::string folder;  // empty for none
  Duration poll = 20ms;
  Duration settle = 10s;  // a short file that has not grown for this long is truncated

  // Weir removes files from the folder, so the node's own must not lie in it.
  Status check_apart_from(const std::string& data_folder) const;
};

}  // namespace weir::gateway
