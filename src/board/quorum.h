// How many keepers it takes.
//
// Any two majorities share a keeper, which is enough while that one remembers. A keeper that is
// still gated may be on an old disk. So a quorum that counts gated keepers must share two with
// every majority: it is 2 of 2, 3 of 3, 3 of 4, 4 of 5 or 4 of 6. It counts one empty disk at most,
// unless all keepers are there: nothing could then be gained by waiting.
#pragma once

#include "board/board.h"

namespace weir::board {

// What a keeper's word is worth.
enum class Voice : uint8_t {
  none,
  empty,  // it is gated, and its disk is known to have lost all
  gated,
  open,
};

using Voices = absl::FunctionRef<Voice(const NodeName&)>;
using Counts = absl::FunctionRef<bool(const NodeName&)>;

// Of each set, where there are two.
bool is_majority(const Keepers& keepers, Counts counts);
bool is_quorum(const Keepers& keepers, Voices voices);

}  // namespace weir::board
