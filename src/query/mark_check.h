// Refuses a scan as of a mark if retention may have erased rows that the mark saw.
#pragma once

#include "query/scans.h"

namespace weir {

// `marked` is what Snapshot::erasure gave when the mark was taken. If nothing has been erased
// since, any scan passes. Otherwise the scan must keep clear of all that has ever been erased, by
// its series or its times, since the erased rows can no longer say when they went.
Status check_rows_are_kept(const Snapshot& snapshot, uint64_t marked, const Selection& selection,
                           const ScanKind& kind);

}  // namespace weir
