// Guesses which write is the last before the next diode file, from the gaps between writes.
//
// Closing a tick takes a log entry, and an entry by itself costs a sync on each node. Right behind
// a write it costs nothing. Say that writes come every 50 ms and files leave every 72. The write
// at 50 ms is the last before 72, so the tick is closed with it, and at 72 there is nothing to do.
// A wrong guess delays nothing: what comes after it is closed when the file is due.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace weir {

class WriteRhythm {
 public:
  explicit WriteRhythm(Duration file_period) : gap_min_(file_period / kWritesPerFileMax) {}

  // Notes a write. True at most once for each `file_at`.
  bool is_last_before(Duration file_at, Duration now) {
    const Duration gap = now - std::exchange(written_at_, now);
    const Duration expected_gap = std::min(gap, std::exchange(last_gap_, gap));
    if (expected_gap < std::max(file_at - now, gap_min_)) return false;
    return std::exchange(guessed_for_, file_at) != file_at;
  }

 private:
  // Among more writes than this, a tick's own sync matters less than the span of a wrong guess.
  static constexpr int kWritesPerFileMax = 8;

  Duration gap_min_;
  Duration written_at_{};
  Duration last_gap_{};
  Duration guessed_for_{};
};

}  // namespace weir
