#pragma once

#include "store/read/cover.h"

namespace weir::storage {

// Blocks. Writes the rollup of consecutive files of one era. Any `smaller` rollups of theirs spare
// it reading their rows.
Status make_rollup(std::vector<Piece> files, std::span<const RollupPtr> smaller, File& out,
                   Progress progress = {});

}  // namespace weir::storage
