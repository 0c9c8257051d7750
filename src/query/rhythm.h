// How long a sample stays in force, going by how its series has been reporting.
//
// A sensor that reports every second and then stops has failed, so its last value soon means
// nothing. A breaker may report only when it moves, and then its silence means that it has not. The
// samples up to and including the one in question tell which it is, and later ones change nothing.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

class Rhythm {
 public:
  static constexpr size_t kSamples = 32;  // that are remembered
  static constexpr int64_t kForever = INT64_MAX;

  // Samples must come in time order.
  void note(int64_t time_ns, double value) {
    if (count_ > 0) note_gap(gap_between(back(0).time_ns, time_ns));
    samples_[count_++ % kSamples] = {time_ns, value};
  }

  // For the last sample that was noted, which is of this type.
  int64_t hold_ns(ValueType type) const;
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

  struct Sample {
    int64_t time_ns = 0;
    double value = 0;
  };

  static int64_t gap_between(int64_t from_ns, int64_t to_ns) {
    return static_cast<int64_t>(
        std::min<uint64_t>(static_cast<uint64_t>(to_ns) - from_ns, kForever));
  }

  void note_gap(int64_t gap_ns) {
    const int64_t shorter_ns = std::min(gap_ns, last_gap_ns_);
    const bool alike = std::max(gap_ns, last_gap_ns_) - shorter_ns <= shorter_ns / 2;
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
  bool is_periodic() const;
  int64_t period_ns() const;
  void set_floor();
  bool shows_switching() const;
  bool shows_polling() const;
  bool shows_measuring(ValueType type) const;
  int64_t gap_of_rank(size_t rank) const;  // 0 for the shortest

  std::array<Sample, kSamples> samples_{};
  size_t count_ = 0;
  int64_t last_gap_ns_ = 0;
  uint32_t alike_ = 0;  // a bit for each gap that was about as long as the one before
  // While most gaps reach the floor, so does the period, which is slower to work out.
  int64_t floor_ns_ = 0;
  uint32_t reach_floor_ = 0;  // a bit for each gap
};

// `last` has each series' last row before some time. This gives its last Rhythm::kSamples rows
// before that time, in order of series and time.
Result<Rows> with_rhythm(const Snapshot& snapshot, const Rows& last, PageBuilder& out);

}  // namespace weir
