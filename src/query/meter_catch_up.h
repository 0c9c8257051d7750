// Finds a catch-up that is spread over the steps after a standstill, as when a gateway smooths the
// register or works off its backlog:
//
//     10 10 10 0 0 0 20 20 20 10 10
//
// A power cut with a rebound gives the same readings, so neither proves a total.
#pragma once

#include <cstddef>
#include <span>

namespace weir {

// A catch-up is looked for in this many steps, and so is the load on each side of it.
inline constexpr size_t kCatchUpSteps = 8;
// One that is exact, and whose steps stand out from the load, is looked for in this many.
inline constexpr size_t kExactStepsMax = 64;

// As nearly as a meter's load allows to tell.
inline bool is_exactly(double amount, double expected) {
  constexpr double kExactRatio = 1.3;
  return amount * kExactRatio >= expected && amount <= kExactRatio * expected;
}

struct Step {
  double rise = 0;
  double length_ns = 0;
};

struct CatchUp {
  size_t steps = 0;       // none if the standstill was not made up for
  bool is_exact = false;  // it makes up for all of it and no more, amid even work
};

// The steps on each side of a standstill come nearest first, and end where the register stands
// again. `hidden_ns` is the time that is in neither side.
CatchUp find_catch_up(std::span<const Step> before, std::span<const Step> after, double hidden_ns);

}  // namespace weir
