// One parser or encoder under libFuzzer (tools/fuzz). In that program every checksum is the same
// number, so that changed bytes reach the code behind it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace weir::fuzz {

// Declare one at namespace scope.
struct Target {
  using Seeds = std::vector<std::string> (*)();
  using Run = void (*)(std::string_view input);

  Target(const char* name, Seeds seeds, Run run);
};

}  // namespace weir::fuzz
