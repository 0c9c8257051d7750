#include "span/quarters.h"

#include <algorithm>
#include <ranges>

namespace weir::codec {
namespace {

int64_t quarter_of(int64_t time_ns) { return Duration(time_ns) / 15min; }
int64_t quarter_of(const Rows& rows, size_t row) { return quarter_of(rows.time_ns[row]); }

template <class T>
bool bends(const std::vector<T>& column, size_t row) {
  const auto at = [&](size_t offset) { return static_cast<uint64_t>(column[row + offset]); };
  return at(2) - at(1) != at(1) - at(0);
}

// A steady series takes so few bytes that more blocks would multiply its size.
bool is_lively(const Rows& rows, size_t first) {
  constexpr size_t kSampleRows = 64;
  size_t surprises = 0;
  for (size_t row = first; row < first + kSampleRows; ++row) {
    const bool number = rows.type[row] != ValueType::string;
    if (bends(rows.time_ns, row) || (number && bends(rows.bits, row))) ++surprises;
  }
  return 2 * surprises > kSampleRows;
}

// Of the rest of the quarter in which row `first` lies.
bool deserves_block(const Rows& rows, size_t first) {
  const size_t last = first + kQuarterRowsMin - 1;
  return last < rows.size() && rows.series[last] == rows.series[first] &&
         quarter_of(rows, last) == quarter_of(rows, first) && is_lively(rows, first);
}

}  // namespace

bool lie_in_one_quarter(int64_t one_ns, int64_t other_ns) {
  return quarter_of(one_ns) == quarter_of(other_ns);
}

size_t end_at_quarter(const Rows& rows, size_t begin, size_t end) {
  if (quarter_of(rows, begin) == quarter_of(rows, end - 1)) return end;
  const bool first_deserves = deserves_block(rows, begin);
  for (size_t row = begin; row < end;) {
    const auto later = std::views::iota(row, end);
    const int64_t quarter = quarter_of(rows, row);
    row += std::ranges::partition_point(
               later, [&](size_t one) { return quarter_of(rows, one) == quarter; }) -
           later.begin();
    if (row < end && (first_deserves || deserves_block(rows, row))) return row;
  }
  return end;
}

}  // namespace weir::codec
