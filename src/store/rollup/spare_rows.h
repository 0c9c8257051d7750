// The **spare rows** of an annex: expired rows that stay, since their summaries cannot stand in for
// them (docs/internals/rollups.md). They lie in it as a span with the positions of the whole file.
// So an ordinary scan can weigh them against later writes and deletions. All calls block.
#pragma once

#include <map>

#include "store/rollup/rollup.h"

namespace weir::storage {

// The annex has every row that its file had of a series in these times.
struct SpareTime {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
};

// By the lineage's ids. Each list is in order, and has no overlaps.
using SpareTimes = std::map<SeriesId, std::vector<SpareTime>>;

// Null unless one of `times` has all of the summary's.
const SpareTime* spare_time_of(const Summary& summary, std::span<const SpareTime> times);

struct SpareRows {
  SpanPtr span;
  SpareTimes times;
};

// No two have the same series. They read the annex's file.
Result<std::vector<SpareRows>> spare_rows_of(const Rollup& annex);

// Writes to the empty file `out` an annex with the tracks of `rollup`, and with the rows that each
// of `spare` has in its times.
Status write_annex(const Rollup& rollup, std::span<const SpareRows> spare, File& out);

}  // namespace weir::storage
