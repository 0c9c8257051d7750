#include "span/order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/vectorized.h"
#include "span/scan.h"

namespace weir::codec {
namespace {

// A table of counters may be this many times longer than the rows before two short ones are faster.
constexpr size_t kCountersPerRowMax = 16;

constexpr size_t kCounterGroup = 16;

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

// Lists the rows after `first` that are earlier than the row before, of the same series.
WEIR_VECTORIZED void find_late_rows(const Rows& rows, size_t first, std::vector<uint32_t>& late) {
  const auto is_late = [series = rows.series.data(), times_ns = rows.time_ns.data()](size_t i) {
    return both(series[i] == series[i - 1], times_ns[i] < times_ns[i - 1]);
  };
  for_each_where(first + 1, rows.size(), is_late, [&](size_t i) { late.push_back(i); });
}

WEIR_VECTORIZED std::pair<SeriesId, SeriesId> least_and_greatest(std::span<const SeriesId> series) {
  SeriesId least = series[0];
  SeriesId greatest = series[0];
  for (const SeriesId one : series) {
    least = std::min(least, one);
    greatest = std::max(greatest, one);
  }
  return {least, greatest};
}

// A piece of a sealed span has many rows of each series, which are copied together.
bool has_long_runs(const Piece& piece) {
  constexpr size_t kRunRowsMin = 16;
  const auto& series = piece.rows->series;
  const size_t count = piece.end - piece.begin;
  return piece.sorted && count >= kRunRowsMin &&
         series[piece.end - 1] - series[piece.begin] < count / kRunRowsMin;
}

template <class Visit>
void for_each_run(const Piece& piece, const Visit& visit) {
  const SeriesId* series = piece.rows->series.data();
  for (size_t begin = piece.begin; begin < piece.end;) {
    const size_t end = std::upper_bound(series + begin, series + piece.end, series[begin]) - series;
    visit(std::exchange(begin, end), end);
  }
}

void copy_run(const Piece& run, Rows& to, size_t place, bool positions) {
  const Rows& from = *run.rows;
  const size_t count = run.end - run.begin;
  std::copy_n(&from.series[run.begin], count, &to.series[place]);
  std::copy_n(&from.time_ns[run.begin], count, &to.time_ns[place]);
  std::copy_n(&from.type[run.begin], count, &to.type[place]);
  std::copy_n(&from.bits[run.begin], count, &to.bits[place]);
  if (!positions) return;
  const uint64_t offset = run.position_offset;
  if (from.position.empty()) {
    std::fill_n(&to.position[place], count, Position{offset});
  } else {
    std::ranges::transform(std::span(from.position).subspan(run.begin, count), &to.position[place],
                           [offset](Position position) { return position + offset; });
  }
}

template <class Digit, class PutPosition>
void scatter_rows(const Piece& piece, Digit digit, uint32_t* places, Rows& to,
                  PutPosition put_position) {
  // A store of a type could alias the vectors themselves, which would be read again for each row.
  const auto columns_of = [](auto& rows) {
    return std::tuple(rows.series.data(), rows.time_ns.data(), rows.type.data(), rows.bits.data());
  };
  const auto [series, times_ns, types, bits] = columns_of(*piece.rows);
  const auto [to_series, to_times_ns, to_types, to_bits] = columns_of(to);
  for (size_t i = piece.begin, end = piece.end; i < end; ++i) {
    const SeriesId id = series[i];
    const uint32_t place = places[digit.of(id)]++;
    to_series[place] = id;
    to_times_ns[place] = times_ns[i];
    to_types[place] = types[i];
    to_bits[place] = bits[i];
    put_position(i, place);
  }
}

// Turns each count that is not zero into the place of its first row, and returns the end.
size_t counts_to_places(std::span<uint32_t> counts, size_t first_place) {
  auto place = static_cast<uint32_t>(first_place);
  for (size_t begin = 0; begin < counts.size(); begin += kCounterGroup) {
    std::array<uint64_t, kCounterGroup / 2> words;  // NOLINT(*-member-init): filled at once
    std::memcpy(words.data(), &counts[begin], sizeof words);
    // In one tick most series have no row.
    if (std::reduce(words.begin(), words.end(), uint64_t{0}, std::bit_or()) == 0) continue;
    for (uint32_t& count : counts.subspan(begin, kCounterGroup))
      place += std::exchange(count, place);
  }
  return place;
}

}  // namespace

WEIR_VECTORIZED bool rise_strictly(std::span<const int64_t> times_ns) {
  // This loop is vectorised, unlike a comparison. 2^13 steps of under 2^50 cannot wrap right round.
  uint64_t bits = 0;
  for (size_t i = 1; i < times_ns.size(); ++i) {
    bits |= static_cast<uint64_t>(times_ns[i]) - static_cast<uint64_t>(times_ns[i - 1]) - 1;
  }
  if (bits >> 50 == 0) return times_ns.empty() || times_ns.front() <= times_ns.back();
  return std::ranges::adjacent_find(times_ns, std::greater_equal()) == times_ns.end();
}

struct RowSorter::Digit {
  SeriesId lowest = 0;
  unsigned shift = 0;
  uint32_t mask = 0;
  uint32_t highest = 0;

  uint32_t of(SeriesId series) const { return ((series - lowest) >> shift) & mask; }
};

// One pass of a radix sort.
void RowSorter::scatter(std::span<const Piece> pieces, Digit digit, Rows& to) {
  places_.assign((digit.highest / kCounterGroup + 1) * kCounterGroup, 0);
  uint32_t* const places = places_.data();
  const bool whole_series = digit.mask == ~0U;
  for (const Piece piece : pieces) {
    const SeriesId* series = piece.rows->series.data();
    if (whole_series && has_long_runs(piece)) {
      for_each_run(
          piece, [&](size_t begin, size_t end) { places[digit.of(series[begin])] += end - begin; });
    } else {
      for (size_t i = piece.begin; i < piece.end; ++i) ++places[digit.of(series[i])];
    }
  }
  const size_t size = counts_to_places(places_, to.size());
  to.series.resize(size);
  to.time_ns.resize(size);
  to.type.resize(size);
  to.bits.resize(size);
  if (keeps_positions_) to.position.resize(size);

  for (const Piece piece : pieces) {
    const Rows& from = *piece.rows;
    if (whole_series && has_long_runs(piece)) {
      for_each_run(piece, [&](size_t begin, size_t end) {
        uint32_t& place = places[digit.of(from.series[begin])];
        copy_run({&from, begin, end, piece.position_offset}, to, place, keeps_positions_);
        place += end - begin;
      });
    } else if (!keeps_positions_) {
      scatter_rows(piece, digit, places, to, [](size_t, uint32_t) {});
    } else if (Position* const positions = to.position.data(); from.position.empty()) {
      scatter_rows(piece, digit, places, to,
                   [=](size_t, uint32_t place) { positions[place] = {piece.position_offset}; });
    } else {
      scatter_rows(piece, digit, places, to, [&](size_t row, uint32_t place) {
        positions[place] = from.position[row] + piece.position_offset;
      });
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
    if (piece.begin == piece.end) continue;
    const auto series = std::span(piece.rows->series).subspan(piece.begin, piece.end - piece.begin);
    const auto [least, greatest] =
        piece.sorted ? std::pair(series.front(), series.back()) : least_and_greatest(series);
    lowest = std::min(lowest, least);
    highest = std::max(highest, greatest);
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
  if (range == 0 && count <= 8192 && rise_strictly({times_ns + base, count})) return;
  std::vector<uint32_t> late_rows;
  find_late_rows(to, base, late_rows);
  size_t ordered = base;
  for (const size_t late : late_rows) {
    if (late < ordered) continue;
    const auto [first, last] = std::equal_range(series + base, series + to.size(), series[late]);
    ordered = last - series;
    if (!order_by_insertion(to, first - series, late, ordered, keeps_positions_)) {
      order_by_time(to, first - series, ordered);
    }
  }
}

}  // namespace weir::codec
