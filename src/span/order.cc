#include "span/order.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace weir::codec {
namespace {

template <class T>
void gather(const std::vector<T>& from, std::span<const uint32_t> order, std::vector<T>& to,
            size_t at) {
  to.resize(std::max(to.size(), at + order.size()));
  T* out = to.data() + at;
  const T* in = from.data();
  for (const uint32_t row : order) *out++ = in[row];
}

}  // namespace

// A radix sort whose digits are as wide as the row count justifies: usually there is one.
void RowSorter::order_by_series(const std::vector<SeriesId>& series) {
  order_.resize(series.size());
  spare_.resize(series.size());
  std::iota(order_.begin(), order_.end(), 0);
  if (std::ranges::is_sorted(series)) return;
  SeriesId lowest = series[0];
  SeriesId highest = series[0];
  for (const SeriesId id : series) {
    lowest = std::min(lowest, id);
    highest = std::max(highest, id);
  }
  const unsigned digit_bits = std::clamp<unsigned>(std::bit_width(series.size()) + 2, 8, 19);
  const uint32_t mask = (1U << digit_bits) - 1;
  for (unsigned shift = 0; uint64_t{highest - lowest} >> shift != 0; shift += digit_bits) {
    const auto digit = [=](SeriesId id) { return ((id - lowest) >> shift) & mask; };
    counts_.assign(std::min(mask, (highest - lowest) >> shift) + 1, 0);
    for (const SeriesId id : series) ++counts_[digit(id)];
    std::exclusive_scan(counts_.begin(), counts_.end(), counts_.begin(), 0U);
    for (const uint32_t row : order_) spare_[counts_[digit(series[row])]++] = row;
    order_.swap(spare_);
  }
}

// Late rows are few, so only they are sorted, and then merged with the rest.
void RowSorter::order_by_time(std::span<uint32_t> order, const std::vector<int64_t>& times_ns) {
  const auto earlier = [&](uint32_t a, uint32_t b) {
    return std::pair(times_ns[a], a) < std::pair(times_ns[b], b);
  };
  size_t timely = 1;
  size_t late = 0;
  for (const uint32_t row : order.subspan(1)) {
    if (times_ns[row] < times_ns[order[timely - 1]]) {
      spare_[late++] = row;
    } else {
      order[timely++] = row;
    }
  }
  std::sort(spare_.data(), spare_.data() + late, earlier);
  for (size_t out = order.size(); late > 0;) {
    const bool take_timely = timely > 0 && earlier(spare_[late - 1], order[timely - 1]);
    order[--out] = take_timely ? order[--timely] : spare_[--late];
  }
}

void RowSorter::append_sorted(const Rows& from, Rows& to) {
  const size_t base = to.size();
  order_by_series(from.series);
  gather(from.series, order_, to.series, base);
  gather(from.time_ns, order_, to.time_ns, base);
  const SeriesId* series = to.series.data() + base;
  const int64_t* times_ns = to.time_ns.data() + base;
  for (size_t i = 1; i < order_.size(); ++i) {
    // Without a branch for each test, since in a live span neither can be predicted.
    if (static_cast<int>(series[i] == series[i - 1]) +
            static_cast<int>(times_ns[i] < times_ns[i - 1]) <
        2)
      continue;
    size_t begin = i;
    while (begin > 0 && series[begin - 1] == series[i]) --begin;
    while (i + 1 < order_.size() && series[i + 1] == series[begin]) ++i;
    const std::span<uint32_t> order(&order_[begin], i + 1 - begin);
    order_by_time(order, from.time_ns);
    gather(from.time_ns, order, to.time_ns, base + begin);
  }
  gather(from.type, order_, to.type, base);
  gather(from.bits, order_, to.bits, base);
  if (!from.position.empty()) gather(from.position, order_, to.position, base);
}

}  // namespace weir::codec
