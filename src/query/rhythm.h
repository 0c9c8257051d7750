// How long a sample stays in force, going by how its series has been reporting.
//
// A sensor that reports every second and then stops has failed, so its last value soon means
// nothing. A breaker may report only when it moves, and then its silence means that it has not. The
// samples up to and including the one in question tell which it is, and later ones change nothing.
//
// A disturbance may add thousands of quick samples between two polls. So the period from before
// such a burst is remembered after its samples have left those that are kept. So is that a
// series was uneven: a deadband sensor reports every scan during a ramp, and a contact chatters.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "query/page.h"
#include "span/rows.h"
#include "store/read/snapshot.h"

namespace weir {

// A text counts as zero.
inline double number_of(const Rows& rows, size_t row) {
  return rows.type[row] != ValueType::string ? value_as_double(rows.type[row], rows.bits[row]) : 0;
}

class Rhythm {
 public:
  static constexpr size_t kSamples = 32;  // that are remembered
  static constexpr int64_t kForever = INT64_MAX;

  // Samples must come in time order.
  void note(int64_t time_ns, double value) {
    if (count_ > 0) note_gap(gap_between(back(0).time_ns, time_ns), time_ns);
    if (count_ < kSamples) sees_bursts_after_ns_ = time_ns;
    samples_[count_++ % kSamples] = {time_ns, value};
    if ((alike_ & 7) == 3) note_new_pace();
  }

  // For the last sample that was noted, which is of this type.
  int64_t hold_ns(ValueType type) const;
  // Whether samples from before the first that was noted could make `hold_ns` longer.
  bool may_miss_burst() const;
  // Starts again, with all samples of this series that matter up to the last that was noted.
  Status recall(const Snapshot& snapshot, SeriesId series, PageBuilder& out);
  // Whether it is plain, without `hold_ns`, that the sample is held for this long.
  bool surely_holds(int64_t length_ns) {
    if (length_ns > kIrregularHoldMinNs) return false;
    if (!is_periodic()) return true;
    if (size_t(std::popcount(reach_floor_)) * 2 <= gap_count() ||
        length_ns / kPeriodsHeld >= floor_ns_) {
      set_floor();
    }
    return length_ns / kPeriodsHeld < floor_ns_;
  }

 private:
  static constexpr int kPeriodsHeld = 3;
  // A solar inverter is silent all night.
  static constexpr int64_t kIrregularHoldMinNs = Duration(24h).count();
  static constexpr size_t kPairsMax = kSamples - 2;  // of one gap and the next

  // A slower pace is the period once the series has kept to it for this many gaps in a row.
  static constexpr size_t kGapsOfPace = 3;

  struct Burst {
    int64_t start_ns = 0;
    int64_t period_before_ns = 0;
  };

  struct Sample {
    int64_t time_ns = 0;
    double value = 0;
  };

  static int64_t gap_between(int64_t from_ns, int64_t to_ns) {
    return static_cast<int64_t>(
        std::min<uint64_t>(static_cast<uint64_t>(to_ns) - from_ns, kForever));
  }

  void note_gap(int64_t gap_ns, int64_t time_ns) {
    const int64_t shorter_ns = std::min(gap_ns, last_gap_ns_);
    const bool alike = std::max(gap_ns, last_gap_ns_) - shorter_ns <= shorter_ns / 2;
    if (!alike && gap_ns < last_gap_ns_ && ((alike_ & 3) == 3 || is_periodic()))
      note_burst(time_ns);
    alike_ = (alike_ << 1 | (alike ? 1 : 0)) & ((1U << kPairsMax) - 1);
    reach_floor_ =
        (reach_floor_ << 1 | (gap_ns >= floor_ns_ ? 1 : 0)) & ((1U << (kSamples - 1)) - 1);
    last_gap_ns_ = gap_ns;
  }

  const Sample& back(size_t steps) const { return samples_[(count_ - 1 - steps) % kSamples]; }
  size_t gap_count() const { return std::clamp<size_t>(count_, 1, kSamples) - 1; }
  int64_t gap_back(size_t steps) const {
    return gap_between(back(steps + 1).time_ns, back(steps).time_ns);
  }
  void note_burst(int64_t time_ns);
  void note_new_pace();
  double rate_back(size_t steps) const;
  bool ends_calm() const;
  bool shows_chatter() const;
  int64_t pace_ns(size_t steps_back) const;
  bool has_slowed() const;
  int64_t bursts_count_from_ns() const;
  bool may_be_burst() const;
  bool is_periodic() const;
  int64_t period_ns() const;
  int64_t uneven_hold_ns(ValueType type) const;
  void set_floor();
  bool shows_switching(bool may_resend = false) const;
  bool shows_ramp() const;
  bool shows_polling() const;
  bool shows_measuring(ValueType type) const;
  int64_t gap_of_rank(size_t rank) const;  // 0 for the shortest

  std::array<Sample, kSamples> samples_{};
  size_t count_ = 0;
  int64_t last_gap_ns_ = 0;
  uint32_t alike_ = 0;  // a bit for each gap that was about as long as the one before
  // While most gaps reach the floor, so does the period, which is slower to work out.
  int64_t floor_ns_ = 0;
  uint32_t reach_floor_ = 0;   // a bit for each gap
  std::vector<Burst> bursts_;  // each is later than the one before, and had a shorter period
  std::optional<int64_t> uneven_until_ns_;  // when a quick, even pace last followed uneven gaps
  // Up to here too few samples had been noted, so a burst may have been missed or imagined.
  int64_t sees_bursts_after_ns_ = 0;
};

// `last` has each series' last row before some time. This gives its last Rhythm::kSamples rows
// before that time, in order of series and time.
Result<Rows> with_rhythm(const Snapshot& snapshot, const Rows& last, PageBuilder& out);

}  // namespace weir
