#include "span/order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <numeric>

namespace weir::codec {
namespace {

// A table of counters may be this many times longer than the rows before two short ones are faster.
constexpr size_t kCountersPerRowMax = 16;

// Beyond this many moves a row, sorting is faster than insertion.
constexpr size_t kMovesPerRowMax = 8;
constexpr size_t kMovedAtOnceMax = 16;

// Puts elements [begin, end) before the one at `home`.
template <class T>
void move_back(std::vector<T>& column, size_t home, size_t begin, size_t end) {
  std::array<T, kMovedAtOnceMax> moved;  // NOLINT(*-member-init): written before it is read
  T* const data = column.data();
  std::copy(data + begin, data + end, moved.begin());
  std::copy_backward(data + home, data + begin, data + end);
  std::copy_n(moved.begin(), end - begin, data + home);
}

template <class T>
void reorder(std::vector<T>& column, size_t begin, const std::vector<uint32_t>& order) {
  const std::vector<T> before(column.data() + begin, column.data() + begin + order.size());
  for (size_t i = 0; i < order.size(); ++i) column[begin + i] = before[order[i]];
}

// For the rows of one series, of which `first_late` is the first out of order. Collectors that
// overtake each other leave rows only a few places from home; otherwise this gives up.
bool order_by_insertion(Rows& rows, size_t begin, size_t first_late, size_t end, bool positions) {
  int64_t* const times_ns = rows.time_ns.data();
  size_t moves = 0;
  for (size_t late = first_late; late < end; ++late) {
    if (times_ns[late] >= times_ns[late - 1]) continue;
    size_t home = late - 1;
    while (home > begin && times_ns[home - 1] > times_ns[late]) --home;
    // The rows that follow it and belong in the same place move with it.
    size_t stop = late + 1;
    while (stop < end && stop - late < kMovedAtOnceMax && times_ns[stop] >= times_ns[stop - 1] &&
           times_ns[stop] < times_ns[home]) {
      ++stop;
    }
    moves += stop - home;
    if (moves > kMovesPerRowMax * (end - begin)) return false;
    move_back(rows.time_ns, home, late, stop);
    move_back(rows.type, home, late, stop);
    move_back(rows.bits, home, late, stop);
    if (positions) move_back(rows.position, home, late, stop);
    late = stop - 1;
  }
  return true;
}

}  // namespace

struct RowSorter::Digit {
  SeriesId lowest = 0;
  unsigned shift = 0;
  uint32_t mask = 0;
  uint32_t highest = 0;

  uint32_t of(SeriesId series) const { return ((series - lowest) >> shift) & mask; }
};

// One pass of a radix sort.
void RowSorter::scatter(std::span<const Piece> pieces, Digit digit, Rows& to) {
  places_.assign(size_t{digit.highest} + 2, 0);
  uint32_t* const places = places_.data();
  for (const Piece piece : pieces) {
    const SeriesId* series = piece.rows->series.data();
    for (size_t i = piece.begin; i < piece.end; ++i) ++places[digit.of(series[i])];
  }
  std::exclusive_scan(places_.begin(), places_.end(), places, static_cast<uint32_t>(to.size()));
  const size_t size = places_.back();
  to.series.resize(size);
  to.time_ns.resize(size);
  to.type.resize(size);
  to.bits.resize(size);
  if (keeps_positions_) to.position.resize(size);

  for (const Piece piece : pieces) {
    const Rows& from = *piece.rows;
    const bool has_positions = !from.position.empty();
    for (size_t i = piece.begin; i < piece.end; ++i) {
      const uint32_t place = places[digit.of(from.series[i])]++;
      to.series[place] = from.series[i];
      to.time_ns[place] = from.time_ns[i];
      to.type[place] = from.type[i];
      to.bits[place] = from.bits[i];
      if (keeps_positions_) {
        to.position[place] =
            (has_positions ? from.position[i] : Position{}) + piece.position_offset;
      }
    }
  }
}

// For the rows of one series. Late rows are few, so only they are sorted, then merged with the
// rest.
void RowSorter::order_by_time(Rows& rows, size_t begin, size_t end) {
  const int64_t* times_ns = &rows.time_ns[begin];
  const auto earlier = [&](uint32_t a, uint32_t b) {
    return std::pair(times_ns[a], a) < std::pair(times_ns[b], b);
  };
  std::vector<uint32_t> timely = {0};
  std::vector<uint32_t> late;
  for (uint32_t row = 1; row < end - begin; ++row) {
    (times_ns[row] < times_ns[timely.back()] ? late : timely).push_back(row);
  }
  std::ranges::sort(late, earlier);
  places_.resize(end - begin);
  std::ranges::merge(timely, late, places_.begin(), earlier);
  reorder(rows.time_ns, begin, places_);
  reorder(rows.type, begin, places_);
  reorder(rows.bits, begin, places_);
  if (keeps_positions_) reorder(rows.position, begin, places_);
}

void RowSorter::append_sorted(std::span<const Piece> pieces, Rows& to) {
  SeriesId lowest = std::numeric_limits<SeriesId>::max();
  SeriesId highest = 0;
  size_t count = 0;
  for (const Piece piece : pieces) {
    for (size_t i = piece.begin; i < piece.end; ++i) {
      lowest = std::min(lowest, piece.rows->series[i]);
      highest = std::max(highest, piece.rows->series[i]);
    }
    count += piece.end - piece.begin;
  }
  if (count == 0) return;

  const size_t base = to.size();
  const uint32_t range = highest - lowest;
  if (range / kCountersPerRowMax <= count) {
    scatter(pieces, {.lowest = lowest, .mask = ~0U, .highest = range}, to);
  } else {
    const unsigned half_bits = (std::bit_width(range) + 1) / 2;
    const uint32_t mask = (1U << half_bits) - 1;
    Rows half_sorted;
    scatter(pieces, {lowest, 0, mask, mask}, half_sorted);
    const Piece all{.rows = &half_sorted, .end = count};
    scatter({&all, 1}, {lowest, half_bits, mask, mask}, to);
  }

  const SeriesId* series = to.series.data();
  const int64_t* times_ns = to.time_ns.data();
  for (size_t i = base + 1, end = to.size(); i < end; ++i) {
    // One branch, since in a live span neither half of the test could be predicted.
    const bool same_series = series[i] == series[i - 1];
    if (static_cast<int>(same_series) + static_cast<int>(times_ns[i] < times_ns[i - 1]) < 2)
      continue;
    const auto [first, last] = std::equal_range(series + base, series + end, series[i]);
    if (!order_by_insertion(to, first - series, i, last - series, keeps_positions_)) {
      order_by_time(to, first - series, last - series);
    }
    i = last - series;
  }
}

}  // namespace weir::codec
