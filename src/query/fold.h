// Feeds a computation one series at a time, with the neighbours of its time range.
#pragma once

#include "query/scans.h"

namespace weir {

class SeriesFold {
 public:
  virtual ~SeriesFold() = default;

  // For every selected series, even one without rows: `begin`, its rows in time order, `end`.
  virtual void begin(SeriesId series) = 0;
  virtual Status add(const Rows& rows, size_t begin, size_t end) = 0;
  virtual Status end() = 0;
};

// The rows are the one in force just before the range, those in it, and the first one after it
// that is no later than `look_until_ns`.
Status fold_series(const Snapshot& snapshot, const Selection& selection,
                   std::optional<int64_t> look_until_ns, SeriesFold& fold, PageBuilder& out);

// Whether there are at least two, and each is later than the one before.
Status check_edges(const std::vector<int64_t>& edges_ns);

}  // namespace weir
