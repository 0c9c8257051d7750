// Sorts rows into a span's order, in time proportional to their number when, as is usual, each
// series' times already rise.
#pragma once

#include <span>

#include "span/model.h"

namespace weir::codec {

// Keeps its memory from call to call.
class RowSorter {
 public:
  // Appends the rows to `to` by series, then time; rows that tie keep their order. Texts are not
  // copied, so a string's index keeps its meaning. An empty position column is skipped.
  void append_sorted(const Rows& from, Rows& to);

 private:
  void order_by_series(const std::vector<SeriesId>& series);
  void order_by_time(std::span<uint32_t> order, const std::vector<int64_t>& times_ns);

  std::vector<uint32_t> order_;
  std::vector<uint32_t> spare_;
  std::vector<uint32_t> counts_;
};

}  // namespace weir::codec
