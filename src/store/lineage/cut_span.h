// A restored plant's seal in which it parted from an earlier lineage begins with that lineage's
// rows. If the office has lost its own file of them, the start of that seal takes its place.
#pragma once

#include "store/disk/segment_folder.h"

namespace weir::storage {

// Blocks. Takes over `whole`, and gives a draft of it up to the inner boundary at `last`.
Result<Draft> cut_span(SegmentFolder& folder, const Draft& whole, Position last);

}  // namespace weir::storage
