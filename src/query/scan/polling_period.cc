#include "query/scan/polling_period.h"

#include <map>

#include "base/wall.h"

namespace weir {
namespace {

constexpr size_t kSamples = PollingPeriod::kGaps + 1;

int64_t times(int64_t length_ns, int factor) {
  return std::min(length_ns, INT64_MAX / factor) * factor;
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
      const size_t fresh = std::min(end - begin, kSamples);
      Rows joined;
      append_rows(joined, tail, tail.size() - std::min(tail.size(), kSamples - fresh), tail.size());
      append_rows(joined, rows, end - fresh, end);
      tail = std::move(joined);
    }
    WEIR_TRY(out.pulse());
  }
}

}  // namespace

int64_t PollingPeriod::hold_ns() const {
  return is_polled() ? times(median_ns(), kPeriodsHeld) : 0;
}

bool PollingPeriod::note_if_even(std::span<const int64_t> times_ns) {
  if (gaps() < kGaps) return false;
  auto [least_ns, most_ns] = std::ranges::minmax(gaps_ns_);
  for (int64_t before_ns = last_ns_; const int64_t time_ns : times_ns) {
    const int64_t gap_ns = gap_between(std::exchange(before_ns, time_ns), time_ns);
    least_ns = std::min(least_ns, gap_ns);
    most_ns = std::max(most_ns, gap_ns);
    if (most_ns - least_ns > least_ns / 2) return false;
  }
  // Only the last gaps are remembered.
  if (times_ns.size() > kSamples) {
    last_ns_ = times_ns[times_ns.size() - kSamples - 1];
    times_ns = times_ns.last(kSamples);
  }
  for (const int64_t time_ns : times_ns) note(time_ns);
  return true;
}

int64_t PollingPeriod::median_ns() const {
  std::array<int64_t, kGaps> gaps_ns = gaps_ns_;
  std::nth_element(gaps_ns.begin(), gaps_ns.begin() + gaps() / 2, gaps_ns.begin() + gaps());
  return gaps_ns[gaps() / 2];
}

void PollingPeriod::set_floor() {
  floor_ns_ = median_ns() / 4 * 3;
  reach_floor_ = 0;
  for (size_t back = 0; back < gaps(); ++back) {
    reach_floor_ |= (gaps_ns_[(samples_ - 2 - back) % kGaps] >= floor_ns_ ? 1U : 0U) << back;
  }
}

Result<int64_t> first_hold_ns(const Snapshot& snapshot, SeriesId series,
                              std::span<const int64_t> times_ns, int64_t horizon_ns) {
  PollingPeriod period;
  // Returns whether it needs more.
  const auto note = [&](std::span<const int64_t> later_ns) {
    for (const int64_t time_ns : later_ns) {
      if (time_ns > horizon_ns) return false;
      period.note(time_ns);
      if (time_ns == horizon_ns || period.gaps() == PollingPeriod::kFirstGaps) return false;
    }
    return true;
  };
  if (!note(times_ns)) return period.hold_ns();
  const auto samples =
      snapshot.scan({{series}, times_ns.back() + 1, horizon_ns}, {.values = false});
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more || !note(rows.time_ns)) return period.hold_ns();
  }
}

// A scan has one time range, so series share one with those whose last rows lie near their own.
// The range widens eightfold until a series has its rows, or history has no more.
Result<Rows> with_last_gaps(const Snapshot& snapshot, const Rows& last,
                            absl::FunctionRef<bool(SeriesId)> wanted, PageBuilder& out) {
  std::map<SeriesId, Rows> tails;
  std::vector<size_t> wanting;
  for (size_t row = 0; row < last.size(); ++row) {
    append_rows(tails[last.series[row]], last, row, row + 1);
    if (wanted(last.series[row])) wanting.push_back(row);
  }
  std::ranges::sort(wanting, {}, [&](size_t row) { return last.time_ns[row]; });
  for (int64_t reach_ns = Duration(40s).count(); !wanting.empty(); reach_ns = times(reach_ns, 8)) {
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
    if (reach_ns > INT64_MAX / 8) break;
    std::erase_if(wanting, [&](size_t row) { return tails[last.series[row]].size() >= kSamples; });
  }
  Rows rows;
  for (const auto& [series, tail] : tails) append_rows(rows, tail, 0, tail.size());
  return rows;
}

}  // namespace weir
