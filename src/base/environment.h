#pragma once

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/transport.h"

namespace weir {

// All that a node's logic can touch: real in a process, simulated in a test.
struct Environment {
  Runtime& runtime;
  FileSystem& fs;
  Transport& transport;
};

}  // namespace weir
