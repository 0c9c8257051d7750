// For tests: the files in tests/golden, which earlier releases wrote.
#pragma once

#include "base/file_system.h"

namespace weir {

// Defined in fake/golden.cc, so that only one object depends on where the checkout is.
std::string golden_path(const std::string& name);

inline std::string golden(const std::string& name) {
  return read_file(posix_file_system(), golden_path(name)).value();
}

}  // namespace weir
