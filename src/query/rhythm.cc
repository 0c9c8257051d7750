#include "query/rhythm.h"

#include <algorithm>
#include <map>
#include <span>

#include "query/scans.h"
#include "span/rows.h"

namespace weir {
namespace {

// Fewer gaps may be alike by chance.
constexpr size_t kGapsMin = 8;
// A measurement that is sent only when it changes is given up after ten of its longest gaps, but
// not within a day: a solar inverter is silent all night.
constexpr int kLongestGapsHeld = 10;
constexpr int64_t kIrregularHoldMinNs = Duration(24h).count();
// A switch that a timer works is regular too, but no faster than this.
constexpr int64_t kSwitchingPeriodMinNs = Duration(1min).count();

int64_t times(int64_t length_ns, int factor) {
  return std::min(length_ns, Rhythm::kForever / factor) * factor;
}

// Keeps each series' last rows in `range`.
Status read_tails(const Snapshot& snapshot, const Selection& range, std::map<SeriesId, Rows>& tails,
                  PageBuilder& out) {
  const auto samples = snapshot.scan(range);
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return ok();
    for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      end = std::ranges::upper_bound(rows.series, rows.series[begin]) - rows.series.begin();
      Rows& tail = tails[rows.series[begin]];
      const size_t fresh = std::min(end - begin, Rhythm::kSamples);
      Rows joined;
      append_rows(joined, tail, tail.size() - std::min(tail.size(), Rhythm::kSamples - fresh),
                  tail.size());
      append_rows(joined, rows, end - fresh, end);
      tail = std::move(joined);
    }
    WEIR_TRY(out.pulse());
  }
}

}  // namespace

void Rhythm::note(const Rows& rows, size_t begin, size_t end) {
  for (size_t row = end - std::min(end - begin, kSamples); row < end; ++row, ++count_) {
    time_ns_[count_ % kSamples] = rows.time_ns[row];
    bits_[count_ % kSamples] = rows.bits[row];
    type_ = rows.type[row];
  }
}

int64_t Rhythm::gap_ns(size_t back) const {
  const uint64_t gap = static_cast<uint64_t>(time_ns_[place(back)]) - time_ns_[place(back + 1)];
  return static_cast<int64_t>(std::min<uint64_t>(gap, kForever));
}

// Each sample is a switch's position, and another than the one before.
bool Rhythm::shows_switching() const {
  for (size_t back = 0; back < gap_count(); ++back) {
    const double value = value_as_double(type_, bits_[place(back)]);
    const bool is_position = value == 0 || value == 1 || value == 2 || value == 3;
    if (!is_position || bits_[place(back)] == bits_[place(back + 1)]) return false;
  }
  return true;
}

int64_t Rhythm::least_hold_ns() const {
  int64_t shortest_ns = kForever;
  for (size_t back = 0; back < gap_count(); ++back) {
    shortest_ns = std::min(shortest_ns, gap_ns(back));
  }
  return times(shortest_ns, kPeriodsHeld);
}

int64_t Rhythm::hold_ns() const {
  if (type_ == ValueType::boolean || gap_count() < kGapsMin) return kForever;
  std::array<int64_t, kSamples> all{};
  const std::span gaps = std::span(all).first(gap_count());
  for (size_t back = 0; back < gaps.size(); ++back) gaps[back] = gap_ns(back);
  std::ranges::sort(gaps);
  const int64_t period_ns = gaps[gaps.size() / 2];
  if (period_ns >= kSwitchingPeriodMinNs && shows_switching()) return kForever;
  const size_t regular = std::ranges::count_if(
      gaps, [&](int64_t gap_ns) { return std::abs(gap_ns - period_ns) <= period_ns / 4; });
  if (regular * 4 >= gaps.size() * 3) return times(period_ns, kPeriodsHeld);
  if (type_ != ValueType::float64) return kForever;
  return std::max(times(gaps.back(), kLongestGapsHeld), kIrregularHoldMinNs);
}

// A scan has one time range, so series share one with those whose last rows lie near their own.
// The range widens eightfold until a series has its rows, or history has no more.
Result<Rows> with_rhythm(const Snapshot& snapshot, const Rows& last, PageBuilder& out) {
  std::map<SeriesId, Rows> tails;
  std::vector<size_t> wanting;
  for (size_t row = 0; row < last.size(); ++row) {
    append_rows(tails[last.series[row]], last, row, row + 1);
    if (last.type[row] != ValueType::boolean) wanting.push_back(row);
  }
  std::ranges::sort(wanting, {}, [&](size_t row) { return last.time_ns[row]; });
  for (int64_t reach_ns = Duration(20s).count(); !wanting.empty(); reach_ns = times(reach_ns, 8)) {
    for (size_t begin = 0, end = 0; begin < wanting.size(); begin = end) {
      const int64_t earliest_ns = last.time_ns[wanting[begin]];
      Selection range{.from_ns = add_saturating(earliest_ns, -reach_ns)};
      for (; end < wanting.size() &&
             last.time_ns[wanting[end]] <= add_saturating(earliest_ns, reach_ns);
           ++end) {
        range.series.push_back(last.series[wanting[end]]);
        range.to_ns = last.time_ns[wanting[end]];
        clear_rows(tails[range.series.back()]);
      }
      std::ranges::sort(range.series);
      WEIR_TRY(read_tails(snapshot, range, tails, out));
    }
    if (reach_ns > Rhythm::kForever / 8) break;
    std::erase_if(wanting,
                  [&](size_t row) { return tails[last.series[row]].size() >= Rhythm::kSamples; });
  }
  Rows rows;
  for (const auto& [series, tail] : tails) append_rows(rows, tail, 0, tail.size());
  return rows;
}

}  // namespace weir
