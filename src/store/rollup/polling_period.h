// How long a value lasts in a series that has no declared `hold` (docs/use/sql.md).
//
// A series is polled while most of its last 31 gaps are about as long as the gap before. A value of
// a polled series lasts for three times the median of those gaps. Any other value does not last.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace weir {

// The least and the greatest gap from `from_ns` through one or more rising times.
std::pair<int64_t, int64_t> gap_range(int64_t from_ns, std::span<const int64_t> times_ns);

class PollingPeriod {
 public:
  static constexpr size_t kGaps = 31;
  // The first samples of a series have too few gaps before them, and go by its first gaps.
  static constexpr size_t kFirstGaps = 8;

  PollingPeriod() = default;
  explicit PollingPeriod(std::span<const int64_t> times_ns) {
    for (const int64_t time_ns : times_ns) note(time_ns);
  }

  // Times must rise.
  void note(int64_t time_ns) {
    const int64_t gap_ns = gap_between(std::exchange(last_ns_, time_ns), time_ns);
    if (samples_++ == 0) return;
    const int64_t before_ns = std::exchange(last_gap_ns_, gap_ns);
    const int64_t shorter_ns = std::min(gap_ns, before_ns);
    const bool is_alike = std::max(gap_ns, before_ns) - shorter_ns <= shorter_ns / 2;
    alike_ = (alike_ << 1 | (is_alike ? 1 : 0)) & ((1U << (kGaps - 1)) - 1);
    reach_floor_ = (reach_floor_ << 1 | (gap_ns >= floor_ns_ ? 1 : 0)) & ((1U << kGaps) - 1);
    gaps_ns_[(samples_ - 2) % kGaps] = gap_ns;
  }

  // If the series has been polled evenly, and is so through all of `times_ns`, notes them. Each
  // value then lasts until the next. Otherwise false, with nothing noted.
  bool note_if_even(std::span<const int64_t> times_ns);

  // Notes the times until one comes that the value before it does not last to. Gives their count.
  size_t note_while_held(std::span<const int64_t> times_ns);
  // Noting these, and nothing else, gives a period that goes on as this one does.
  std::vector<int64_t> last_times_ns() const;

  size_t gaps() const { return std::clamp<size_t>(samples_, 1, kGaps + 1) - 1; }
  // For the last sample that was noted.
  int64_t hold_ns() const;
  // The same as `gap_ns <= hold_ns()`, but seldom needs the median.
  bool holds_for(int64_t gap_ns) {
    if (!is_polled()) return false;
    if (gap_ns / kPeriodsHeld < floor_ns_ && is_most(reach_floor_, gaps())) return true;
    set_floor();
    return gap_ns <= hold_ns();
  }

 private:
  static constexpr int kPeriodsHeld = 3;

  static int64_t gap_between(int64_t from_ns, int64_t to_ns) {
    return static_cast<int64_t>(
        std::min<uint64_t>(static_cast<uint64_t>(to_ns) - from_ns, INT64_MAX));
  }
  static bool is_most(uint32_t bits, size_t count) {
    return size_t(std::popcount(bits)) * 2 > count;
  }
  // One pair of gaps is often alike by chance.
  bool is_polled() const { return gaps() > 2 && is_most(alike_, gaps() - 1); }
  int64_t median_ns() const;
  void set_floor();

  std::array<int64_t, kGaps> gaps_ns_{};  // a ring
  size_t samples_ = 0;
  int64_t last_ns_ = 0;
  int64_t last_gap_ns_ = 0;
  uint32_t alike_ = 0;  // a bit for each gap that was about as long as the one before
  // While most gaps reach the floor, so does their median.
  int64_t floor_ns_ = 0;
  uint32_t reach_floor_ = 0;  // a bit for each gap
};

}  // namespace weir
