// How long a sample stays in force, going by how its series has been reporting.
//
// A sensor that reports every second and then stops has failed, so its last value soon means
// nothing. A breaker reports only when it moves, so its silence means that it has not. The samples
// up to and including the one in question tell which it is, and later ones change nothing.
#pragma once

#include <algorithm>
#include <array>

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

class Rhythm {
 public:
  static constexpr size_t kSamples = 17;  // that are remembered
  static constexpr int kPeriodsHeld = 3;
  static constexpr int64_t kForever = INT64_MAX;

  // Rows [begin, end) must follow those that were noted before.
  void note(const Rows& rows, size_t begin, size_t end);

  // For the last sample that was noted.
  int64_t hold_ns() const;
  // A lower bound that is quicker to tell: kPeriodsHeld times the shortest gap remembered.
  int64_t least_hold_ns() const;

 private:
  size_t gap_count() const { return std::max<size_t>(std::min(count_, kSamples), 1) - 1; }
  // Counting back from the last.
  size_t place(size_t back) const { return (count_ - 1 - back) % kSamples; }
  int64_t gap_ns(size_t back) const;
  bool shows_switching() const;

  std::array<int64_t, kSamples> time_ns_{};
  std::array<uint64_t, kSamples> bits_{};
  ValueType type_ = ValueType::boolean;
  size_t count_ = 0;
};

// `last` has each series' last row before some time. This gives its last Rhythm::kSamples rows
// before that time, in order of series and time.
Result<Rows> with_rhythm(const Snapshot& snapshot, const Rows& last, PageBuilder& out);

}  // namespace weir
