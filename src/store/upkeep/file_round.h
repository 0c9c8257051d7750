// Going round all of a store's files, to check them. On the loop.
#pragma once

#include "store/lineage/history.h"

namespace weir::storage {

// Where to begin, so that a node that restarts often still comes to every file.
EraPosition random_place(const History& history);

// The end of the next file that `counts`. After the last comes the first.
std::optional<EraPosition> file_after(const History& history, EraPosition place,
                                      absl::FunctionRef<bool(const Stored&)> counts);

}  // namespace weir::storage
