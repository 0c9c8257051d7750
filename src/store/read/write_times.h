// When rows were written, for the rule that one stamped long after that is never the newest.
//
// A span's own wall times are too early if the plant's clocks were slow for a while. Its log time
// then tells, if two witnesses agree that the clocks were behind: an earlier span and the present.
// Either alone would not do, since the earlier clock may have been fast, and log time omits the
// plant's outages since.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// By the span's own wall times: no row up to this time leads its write by too much.
int64_t surely_plausible_until(const SpanHeader& header);
// The same for each piece, given the present time.
std::vector<int64_t> surely_plausible_until(const SnapshotParts& parts, int64_t present_ns);

// The latest time of a row that may be plausible by the second, but not by the first.
std::optional<int64_t> last_row_of_a_slow_clock(const SnapshotParts& parts, int64_t present_ns);

}  // namespace weir::storage
