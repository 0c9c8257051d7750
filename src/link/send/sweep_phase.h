// Where the sweep of one diode is, for those of the plant's other diodes to keep clear of.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace weir {

// The youngest band, the other bands, and the old layers.
inline constexpr size_t kSweepParts = 3;

struct SweepPhase {
  // How far round each part it has come, from 0 to 1.
  using Parts = std::array<double, kSweepParts>;

  Parts parts{};
  // Two sweeps can stay apart only if they have the same order, and nearly the same turn.
  uint32_t stream = 0;
  uint64_t layer_bytes = 0;
  uint64_t run_bytes = 0;
  Duration turn{};
};

}  // namespace weir
