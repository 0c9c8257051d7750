#pragma once

#include "query/scan/scans.h"

namespace weir {

// Selections of consecutive series that together equal `whole`, for `threads` to take in turn.
// `even` if all series cost about the same to read.
std::vector<Selection> plan_parts(const Selection& whole, size_t threads, bool even);

// Up to `count` selections of consecutive times that together equal `whole`, by some of `cuts_ns`.
std::vector<Selection> cut_by_time(const Selection& whole, const std::vector<int64_t>& cuts_ns,
                                   size_t count);

// About how many rows a PartialScan can give at most. Infinite for any other kind.
double partial_rows_max(const Selection& selection, const ScanKind& kind);

}  // namespace weir
