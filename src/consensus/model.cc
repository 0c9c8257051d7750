#include "consensus/model.h"

#include <algorithm>
#include <array>

#include "base/wall.h"

namespace weir {

int64_t next_wall_ns(int64_t last_ns, int64_t now_ns) {
  const int64_t next_ns = add_saturating(last_ns, 1);
  const bool is_near = next_ns <= add_saturating(now_ns, kWallStepMax.count());
  return is_near ? std::max(now_ns, next_ns) : now_ns;
}

std::string_view name_of(LogRole role) {
  constexpr std::array kNames{"gated", "follower", "candidate", "leader", "stopped"};
  return kNames.at(static_cast<size_t>(role));
}

}  // namespace weir
