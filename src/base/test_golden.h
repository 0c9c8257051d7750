// For tests: the files in tests/golden, which earlier releases wrote.
#pragma once

#include "base/file_system.h"

namespace weir {

inline std::string golden_path(const std::string& name) { return WEIR_GOLDEN + name; }

inline std::string golden(const std::string& name) {
  return read_file(posix_file_system(), golden_path(name)).value();
}

}  // namespace weir
