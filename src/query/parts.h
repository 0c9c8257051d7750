#pragma once

#include "store/snapshot.h"

namespace weir {

// Selections of consecutive series that together equal `whole`, for `threads` to take in turn.
// `even` if all series cost about the same to read.
std::vector<Selection> plan_parts(const Selection& whole, size_t threads, bool even);

}  // namespace weir
