// An operator's word that a substation has closed.
#pragma once

#include <optional>
#include <string_view>

#include "base/ordinal.h"

namespace weir::office {

// In shown positions, as the chain stood then.
struct Retirement {
  Position applied;
  Position newest;
  bool ages = false;  // its rows go on ageing, which release 0.4.0 promised that they would not

  bool operator==(const Retirement&) const = default;
};

// The word lapses by itself once the plant is heard of again, so it can hide no data.
inline bool is_in_force(const std::optional<Retirement>& retirement, std::string_view state,
                        Position applied, Position newest) {
  return retirement && (state == "silent" || state == "halted") && applied == retirement->applied &&
         newest <= retirement->newest;
}

}  // namespace weir::office
