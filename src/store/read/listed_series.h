// Which series a snapshot has, once its store has a lineage break.
//
// The catalog then holds more names than any one snapshot: those of later lineages, and those that
// spans beyond a gap have given. A series shows from the position at which it is registered. If
// that was in a gap that was given up, it shows from its first use.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// Sets `series_count` and `absent`, by the eras and `registered`. Reads nothing, and so is right
// only at the position that the last era has applied.
void list_series(SnapshotParts& parts);
// The same at an earlier position. It may read the span in which that lies. If retention has erased
// the row that would tell, the series is listed, and each read of it is refused.
Status list_earlier_series(SnapshotParts& parts);

}  // namespace weir::storage
