// The rows' parts of a span's row checksum (docs/internals/formats/span.md).
#pragma once

#include "span/block.h"

namespace weir::codec {

// `rewrites` counts the earlier rows with the same series, time and position.
uint64_t row_hash(const Rows& rows, size_t row, Position position, uint64_t rewrites);

// Of 1 to kBlockRowsMax rows in any order, as if none were a rewrite. With several `ticks`, the
// rows hold tick numbers. Fails for a boolean that is neither 0 nor 1.
Result<uint64_t> sum_row_hashes(Slice slice, std::span<const Tick> ticks);

}  // namespace weir::codec
