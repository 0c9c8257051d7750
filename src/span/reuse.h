// Most blocks of a long series pass through a compaction with no row added. Their values are then
// not coded again: the merger's block takes the input's column as it is.
#pragma once

#include <map>

#include "span/block.h"

namespace weir::codec {

class ReusableBlocks {
 public:
  // For each input block, before its rows are written: either all of them or none must be.
  // Keeps those that are worth it.
  Status offer(const Span& input, const BlockInfo& block);

  // The slice would be the next block of a long series. If an input's block holds exactly the rows
  // from its beginning on, ends the slice with them and returns that block's bytes. Otherwise
  // returns none, and ends the slice before the next input block.
  //
  // The row after the slice is there, unless it ends the span. `rewrites` says
  // whether the slice begins with the series and time of the row before it.
  std::string take(Slice& slice, bool rewrites);

 private:
  struct Block {
    int64_t last_time_ns = 0;
    size_t row_count = 0;
    std::string bytes;
  };

  std::map<std::pair<SeriesId, int64_t>, Block> blocks_;  // by their first row
};

}  // namespace weir::codec
