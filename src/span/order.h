// Sorts rows into a span's order, in time proportional to their number when, as is usual, each
// series' times already rise.
#pragma once

#include <span>

#include "span/model.h"

namespace weir::codec {

// Rows [begin, end) of a table, and what to add to them on the way.
struct Piece {
  const Rows* rows = nullptr;
  size_t begin = 0;
  size_t end = 0;
  uint64_t position_offset = 0;  // an empty position column counts as zeros
  bool sorted = false;           // by series
};

// Whether each of at most 8,192 times is later than the one before.
bool rise_strictly(std::span<const int64_t> times_ns);

// Keeps its memory from call to call.
class RowSorter {
 public:
  explicit RowSorter(bool keeps_positions) : keeps_positions_(keeps_positions) {}

  // Appends the pieces' rows to `to` by series, then time; rows that tie keep their order. Texts
  // are not copied.
  void append_sorted(std::span<const Piece> pieces, Rows& to);

 private:
  struct Digit;
  void scatter(std::span<const Piece> pieces, Digit digit, Rows& to);
  void order_by_time(Rows& rows, size_t begin, size_t end);

  bool keeps_positions_;
  std::vector<uint32_t> places_;
};

}  // namespace weir::codec
