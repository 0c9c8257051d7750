#pragma once

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

#include "base/status.h"

namespace weir::board {

// Runs the first `count` seeds, or those of WEIR_SEEDS=FIRST:COUNT. Says how many.
inline size_t for_each_seed(uint64_t count, absl::FunctionRef<void(uint64_t)> run) {
  uint64_t first = 0;
  if (const char* range = std::getenv("WEIR_SEEDS")) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(range, ':');
    WEIR_CHECK(absl::SimpleAtoi(parts.first, &first) && absl::SimpleAtoi(parts.second, &count));
  }
  for (uint64_t seed = first; seed < first + count; ++seed) run(seed);
  return count;
}

}  // namespace weir::board
