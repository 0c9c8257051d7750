// Telling histories apart by their epochs.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "span/model.h"

namespace weir {

// How a history came to `head`.
struct Descent {
  uint64_t lineage = 0;       // 0 before the first span
  std::vector<Epoch> epochs;  // the last few, oldest first
  Boundary head;

  // Whether neither can be a prefix of the other.
  bool contradicts(const Descent& other) const;
  // The epoch that follows the one with this id, if both are listed.
  std::optional<Epoch> after(uint64_t epoch) const;
  bool had_left(uint64_t epoch, Position by) const;
  bool operator==(const Descent&) const = default;
};

// Whether `other` lacks one of `epochs`, although it lists all that begin in [from, through].
bool lacks_an_epoch(std::span<const Epoch> other, std::span<const Epoch> epochs, Position from,
                    Position through);

}  // namespace weir
