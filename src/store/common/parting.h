#pragma once

#include <optional>
#include <vector>

#include "store/common/range.h"

namespace weir {

// What a history's landmarks say of where it parted from a store's.
struct Parting {
  Landmark shared;                // the last that both have, or none
  uint64_t era = 0;               // the first that has it, or else the lineage
  Position seal;                  // at or before it, where a sealed span begins
  std::optional<Landmark> apart;  // the first that the store does not have, although it would
  bool from_newest = false;       // one of those is missing from its newest lineage
  // Past `shared`, where a range begins that has expired or was given up.
  std::optional<Position> unseen_after;
  Boundary shared_boundary;  // `shared` with its times
  std::vector<Range> lost;   // the files past `shared` that the cold store has lost, as far as seen
};

}  // namespace weir
