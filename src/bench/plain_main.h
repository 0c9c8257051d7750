// For benchmarks that read their own arguments. Each links plain_main.cc, and defines this.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace weir {

// `arguments` are those after the program's name. An error is printed, and is the exit status.
Status run_benchmark(const std::vector<std::string>& arguments);

}  // namespace weir
