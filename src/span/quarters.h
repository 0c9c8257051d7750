// In a compacted span, a block of one series would cover hours, and a read of one instant or of
// one quarter hour would decode all of it. Cut at quarter hours, its summary answers for a bucket.
#pragma once

#include "span/model.h"

namespace weir::codec {

// A quarter with fewer rows would not repay the 100 bytes that a block costs.
inline constexpr size_t kQuarterRowsMin = 512;

// Where a block of rows [begin, end), all of one series, had better end: at the first edge of a
// quarter hour that deserves a block, or else at `end`. Looks up to kQuarterRowsMin rows further.
size_t end_at_quarter(const Rows& rows, size_t begin, size_t end);

bool lie_in_one_quarter(int64_t one_ns, int64_t other_ns);

}  // namespace weir::codec
