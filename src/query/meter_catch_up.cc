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
  Step all;
  for (size_t count = 1; count <= std::min(after.size(), kExactStepsMax) && best < kShareWhole;
       ++count) {
    all.rise += after[count - 1].rise;
    all.length_ns += after[count - 1].length_ns;
    const Steps later = after.subspan(count);
    const double load = std::max(load_of(before), load_of(later));
    const double excess = all.rise - load * all.length_ns;
    if (load == 0 || excess < best * load * hidden_ns) continue;
    const double share = excess / (load * hidden_ns);
    const bool is_exact = is_exactly(share, 1) && works_at(before, load) && works_at(later, load);
    if (count > kCatchUpSteps && (!is_exact || is_exactly(all.rise, load * all.length_ns)))
      continue;
    best = share;
    found = {count, is_exact};
  }
  return found;
}

}  // namespace weir
