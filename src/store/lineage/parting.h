// Where another history parted from a snapshot's, going by the hashes of its boundaries. The search
// itself is Snapshot::parting_from.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// The plant positions of an era's history that were given up or have expired.
Range unseen_in(const SnapshotParts& parts, size_t era);

// Whether the break skips a gap inside a seam, which then goes on behind it.
bool continues_a_seam(const LineageBreak& facts);
// Whether the era shows an admitted run, or the rest of one past a gap that was given up.
bool is_admitted(const SnapshotParts& parts, size_t era);

// The piece that a landmark can be checked against, if any. What an era repeats is not read, so it
// proves nothing.
const Piece* piece_for(const SnapshotParts& parts, size_t era, Position position);

}  // namespace weir::storage
