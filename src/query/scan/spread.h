// What a variance needs of some numbers, in a form that adds up over parts of them.
#pragma once

#include <cstdint>

namespace weir {

// Deviations from the mean, since a sum of plain squares loses the variance of a large register.
struct Spread {
  uint64_t count = 0;
  double mean = 0;
  double squares = 0;  // of the deviations, summed

  // By the formula of Chan, Golub and LeVeque.
  void add(const Spread& other) {
    if (other.count == 0) return;
    if (count == 0) {
      *this = other;
      return;
    }
    const double step = other.mean - mean;
    const double share =
        static_cast<double>(other.count) / static_cast<double>(count + other.count);
    squares += other.squares + step * share * step * static_cast<double>(count);
    mean += step * share;
    count += other.count;
  }
};

}  // namespace weir
