#include "base/name.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace weir {

Status check_name(std::string_view name) {
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (!name.empty() && name.size() <= 63 && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, allowed)) {
    return ok();
  }
  return invalid("{:?}: a name is 1 to 63 letters, digits, '-' or '_', and starts with no sign",
                 name);
}

}  // namespace weir
