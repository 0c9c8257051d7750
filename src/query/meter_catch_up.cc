#include "query/meter_catch_up.h"

#include <algorithm>

namespace weir {
namespace {

// The steps make up for at least this share of what the load beside them would have added
// meanwhile. Once they have made up for the second, the register has caught up.
constexpr double kShareMin = 0.5;
constexpr double kShareWhole = 0.9;
// Fewer steps do not show a load: they may be the start or the end of a run.
constexpr size_t kLoadStepsMin = 3;

using Steps = std::span<const Step>;

Steps nearest(Steps side) { return side.first(std::min(side.size(), kCatchUpSteps)); }

double load_of(Steps side) {
  if (side.size() < kLoadStepsMin) return 0;
  Step all;
  for (const Step& step : nearest(side)) {
    all.rise += step.rise;
    all.length_ns += step.length_ns;
  }
  return all.rise / all.length_ns;
}

bool works_at(Steps side, double load) {
  return side.size() >= kLoadStepsMin &&
         std::ranges::all_of(side.first(kLoadStepsMin), [&](const Step& step) {
           return is_exactly(step.rise, load * step.length_ns);
         });
}

}  // namespace

CatchUp find_catch_up(Steps before, Steps after, double hidden_ns) {
  CatchUp found;
  double best = kShareMin;
  for (size_t count = 1; count <= nearest(after).size() && best < kShareWhole; ++count) {
    const Steps later = after.subspan(count);
    const double load = std::max(load_of(before), load_of(later));
    double excess = 0;
    for (const Step& step : after.first(count)) excess += step.rise - load * step.length_ns;
    if (load == 0 || excess < best * load * hidden_ns) continue;
    best = excess / (load * hidden_ns);
    found = {count, is_exactly(best, 1) && works_at(before, load) && works_at(later, load)};
  }
  return found;
}

}  // namespace weir
