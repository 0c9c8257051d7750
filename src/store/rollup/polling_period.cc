#include "store/rollup/polling_period.h"

#include "base/vectorized.h"

namespace weir {
namespace {

constexpr size_t kSamples = PollingPeriod::kGaps + 1;

}  // namespace

WEIR_VECTORIZED std::pair<int64_t, int64_t> gap_range(int64_t from_ns,
                                                      std::span<const int64_t> times_ns) {
  uint64_t least_ns = static_cast<uint64_t>(times_ns[0]) - from_ns;
  uint64_t most_ns = least_ns;
  for (size_t i = 1; i < times_ns.size(); ++i) {
    const uint64_t gap_ns = static_cast<uint64_t>(times_ns[i]) - times_ns[i - 1];
    least_ns = std::min(least_ns, gap_ns);
    most_ns = std::max(most_ns, gap_ns);
  }
  return {std::min<uint64_t>(least_ns, INT64_MAX), std::min<uint64_t>(most_ns, INT64_MAX)};
}

int64_t PollingPeriod::hold_ns() const {
  return is_polled() ? std::min(median_ns(), INT64_MAX / kPeriodsHeld) * kPeriodsHeld : 0;
}

bool PollingPeriod::note_if_even(std::span<const int64_t> times_ns) {
  if (gaps() < kGaps) return false;
  const auto [least_before_ns, most_before_ns] = std::ranges::minmax(gaps_ns_);
  const auto [least_now_ns, most_now_ns] = gap_range(last_ns_, times_ns);
  const int64_t least_ns = std::min(least_before_ns, least_now_ns);
  const int64_t spread_ns = std::max(most_before_ns, most_now_ns) - least_ns;
  if (spread_ns > least_ns / 2) return false;
  if (spread_ns == 0) {
    last_ns_ = times_ns.back();
    return true;
  }
  // Only the last gaps are remembered.
  if (times_ns.size() > kSamples) {
    last_ns_ = times_ns[times_ns.size() - kSamples - 1];
    times_ns = times_ns.last(kSamples);
  }
  for (const int64_t time_ns : times_ns) note(time_ns);
  return true;
}

size_t PollingPeriod::note_while_held(std::span<const int64_t> times_ns) {
  constexpr size_t kAtOnce = 512;
  size_t noted = 0;
  while (noted < times_ns.size()) {
    const size_t end = std::min(times_ns.size(), noted + kAtOnce);
    if (end - noted > kSamples && is_polled() &&
        note_if_even(times_ns.subspan(noted, end - noted))) {
      noted = end;
    }
    for (; noted < end; ++noted) {
      if (!holds_for(gap_between(last_ns_, times_ns[noted]))) return noted;
      note(times_ns[noted]);
    }
  }
  return noted;
}

std::vector<int64_t> PollingPeriod::last_times_ns() const {
  std::vector<int64_t> times_ns(gaps() + 1, last_ns_);
  for (size_t back = 0; back < gaps(); ++back) {
    times_ns[gaps() - back - 1] = times_ns[gaps() - back] - gaps_ns_[(samples_ - 2 - back) % kGaps];
  }
  return times_ns;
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

}  // namespace weir
