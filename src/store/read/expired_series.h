// Rows expire in the order of their writing, which need not be that of their times. So a row that
// is left may have had later ones, or may have been governed by a sibling's row that has gone.
#pragma once

#include "store/read/snapshot.h"

namespace weir {

// What a reader needs of a sample. A trend can do with its rollup.
enum class Needed : uint8_t { row, row_or_rollup };

// When the last of the series' rows that may have expired was written. A row that is left and is
// stamped no later was back-filled. Empty if none has expired that was written since `since_ns`.
std::optional<int64_t> expired_until_ns(const Snapshot& snapshot, SeriesId series, Needed needed,
                                        int64_t since_ns = INT64_MIN);

// A mark's time may be earlier than its position's by a file interval.
inline constexpr Duration kMarkSlack = 1s;

// No expired position had more series.
SeriesId registered_by_floor(const Snapshot& snapshot);

// For a position whose files have expired, so that its hash is unknown: whether the leader that
// wrote it here had been elected by that time, and those files reach that time. A restored plant
// elects a leader before it uses a position again, so a mark of its other history fails this.
bool was_reached_at(const Snapshot& snapshot, Position expired, int64_t wall_ns);

}  // namespace weir
