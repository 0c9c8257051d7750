// The samples whose value depends on where a seam ranks (seam.h): a write or a deletion of the seam
// has lost to what an earlier history did after the parting, and nothing has replaced both since.
//
// They are found by reading twice, once as usual and once with the seam after the earlier eras. So
// a request that both histories carried out, with one outcome, is no conflict.
#pragma once

#include <absl/functional/function_ref.h>

#include "store/read/snapshot_parts.h"

namespace weir {

struct Conflict {
  SeriesId series = 0;
  int64_t time_ns = 0;
  storage::Sample shown;   // not found if the earlier history deleted it
  storage::Sample lost;    // not found if the seam deleted it
  Position lineage_break;  // the shown position of the one that the seam follows
};

// In order of series, time and break. Blocks on the disk, unless the snapshot has no seam. It does
// not heed Snapshot::guarded.
Status for_each_conflict(const Snapshot& snapshot, const Selection& selection,
                         const Progress& progress, absl::FunctionRef<Status(const Conflict&)> take);

}  // namespace weir
