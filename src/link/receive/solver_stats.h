#pragma once

#include <optional>

#include "span/model.h"

namespace weir {

// The lesser, of those that there are.
inline std::optional<Position> nearer(std::optional<Position> one, std::optional<Position> other) {
  return one && other ? std::min(one, other) : std::max(one, other);
}

struct SolverStats {
  uint64_t partial_spans = 0;
  uint64_t partial_bytes = 0;
  uint64_t unsolved_bytes = 0;
  uint64_t rebuilt_shards = 0;  // from mixes
  uint64_t solved_late = 0;     // packets that had to wait for others
  uint64_t dropped_shards = 0;  // wanted, but past the bound or lost to the disk
  uint64_t dropped_bytes = 0;
  uint64_t failed_spans = 0;
  // Where the nearest span begins that is needed, and that an unsolved packet is part of.
  std::optional<Position> unsolved_after;
  // Waiting packets need the shelf's spans from here on.
  std::optional<Position> cancels_after;
  // What the link must still bring, if the solver can tell, and a running total of what it has.
  std::optional<uint64_t> missing_bytes;
  uint64_t gained_bytes = 0;
};

}  // namespace weir
