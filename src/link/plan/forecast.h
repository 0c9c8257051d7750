// What a budget costs and keeps at a steady data rate: the sums behind `weir plan`.
#pragma once

#include <string>
#include <vector>

#include "link/plan/shares.h"

namespace weir {

struct Workload {
  double samples_per_s = 150'000;
  double bytes_per_sample = 2.5;
  double substations = 14;
  double outages_per_year = 12;  // of each link, each as long as the budget allows

  double bytes_per_s() const { return samples_per_s * bytes_per_sample; }
};

inline constexpr double kSecondsPerYear = 365.25 * 86'400;
inline constexpr double kGapsPerYearMax = 1e-6;

struct Forecast {
  Demand demand;
  Shares shares;
  Duration hiccup_turn{};
  double stretch = 1;  // see Plan::stretch
  Duration window{};
  std::vector<CatchUpStep> steps;
  double gaps_per_year = 0;  // that never heal by themselves, across all substations
  double window_bytes = 0;
  bool keeps_up = true;  // an outage heals
  bool met = true;
};

Forecast forecast(const Plan& plan, const Workload& workload);

// Settings of which any one would make the budget hold. Empty if none of those tried does.
std::vector<std::string> remedies(const Budget& budget, const Workload& workload);

}  // namespace weir
