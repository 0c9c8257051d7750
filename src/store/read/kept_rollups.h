// A retention rule may keep a series' rollups once its rows have expired. When a file is thinned,
// the rollup of what it loses becomes its annex (span/annex.h). So repairs, moves, backups and the
// cold tier carry it with the file, and larger rollups can be made again from it.
#pragma once

#include "store/read/snapshot.h"

namespace weir {

// No row of the series that has only its rollup left is stamped later than this.
std::optional<int64_t> rolled_up_through_ns(const Snapshot& snapshot, SeriesId series);

// For `fold_rows` of that series alone, which then gives those summaries too, and any such rows
// that have yet to be erased.
Snapshot with_kept_rollups(const Snapshot& snapshot, SeriesId series);
// The same, but where summaries will not do it gives spare rows (rollup/spare_rows.h). It is
// slower, since it reads each file's annex and no larger rollup.
Snapshot with_spare_rows(const Snapshot& snapshot, SeriesId series);

// For a reader to which rollups are no use. Refused if one has rows of the series in these times
// that have expired.
Status check_rows_are_left(const Snapshot& snapshot, SeriesId series, int64_t from_ns,
                           int64_t to_ns);

}  // namespace weir
