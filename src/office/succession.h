// Where a new lineage would begin, if an operator asked for one.
#pragma once

#include "office/report.h"
#include "store/store.h"

namespace weir::office {

// The ids of `manifest`'s epochs that the store's history does not have.
std::vector<uint64_t> foreign_epochs(const Store& store, const Manifest& manifest);

// For a plant with another history. `old` is the last manifest heard of the store's own, if any.
Successor successor_of_fork(const Store& store, const Manifest& rival,
                            const std::optional<Manifest>& old);

// For the same plant, past a gap.
Successor successor_of_gap(const Store& store, const Manifest& newest);

}  // namespace weir::office
