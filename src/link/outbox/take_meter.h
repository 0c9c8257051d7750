// Measures how fast the diode takes files, in rounds that last from one take to another.
#pragma once

#include <optional>

#include "base/time.h"

namespace weir {

// Rates that differ by this factor cannot be one rate, badly measured.
inline constexpr double kClearly = 1.3;

inline bool differ_clearly(double one, double other) {
  return one > kClearly * other || other > kClearly * one;
}

struct Takes {
  double file_bytes = 0;  // the mean
  double bytes_per_s = 0;
  bool any_late = false;
  // Most files were late, and less than one was taken in each tick.
  bool is_held = false;
};

class TakeMeter {
 public:
  explicit TakeMeter(Duration tick) : tick_(tick) {}

  // The next round begins once so many files have been taken.
  void restart(size_t files_to_skip = 0) { round_ = {.files_to_skip = files_to_skip}; }
  void wrote(bool is_late);
  // Gives the round that this ends, if any. One whose rate is clearly not `expected` ends early.
  std::optional<Takes> took(size_t files, uint64_t bytes, Duration now,
                            double expected_bytes_per_s);

 private:
  struct Round {
    size_t files_to_skip = 0;
    std::optional<Duration> began;
    size_t takes = 0;
    size_t files = 0;
    uint64_t bytes = 0;
    size_t written = 0;
    size_t late = 0;
  };

  Duration tick_;
  Round round_;
  Duration took_at_{};
  Duration long_gap_{};  // the longest between the last few takes
};

}  // namespace weir
