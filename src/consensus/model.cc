#include "consensus/model.h"

#include <array>

namespace weir {

std::string_view name_of(LogRole role) {
  constexpr std::array kNames{"gated", "follower", "candidate", "leader", "stopped"};
  return kNames.at(static_cast<size_t>(role));
}

}  // namespace weir
