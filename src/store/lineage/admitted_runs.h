// Which eras show the runs that were admitted. `breaks` is a range of LineageBreak, of which number
// n begins era n + 1.
#pragma once

#include <algorithm>
#include <ranges>

#include "store/lineage/parting.h"

namespace weir::storage {

inline auto facts_in(const SnapshotParts& parts) {
  return parts.breaks | std::views::transform(&ShownBreak::facts);
}

// The run that the era shows, or shows the rest of past a gap that was given up. Otherwise null.
const AdmittedRun* run_shown_by(size_t era, const auto& breaks) {
  while (era > 0 && continues_a_seam(breaks[era - 1])) --era;
  return era > 0 && breaks[era - 1].admitted ? &*breaks[era - 1].admitted : nullptr;
}

// The last era of the run that this one shows. Its break records where the run ends.
size_t last_era_of_run(size_t era, const auto& breaks) {
  while (era < breaks.size() && continues_a_seam(breaks[era])) ++era;
  return era;
}

// The eras of the runs that this era's run goes on from, by AdmittedRun::goes_on_from.
std::vector<size_t> eras_of_earlier_runs(size_t era, const auto& breaks) {
  std::vector<size_t> eras;
  const std::optional<AdmittedRun>& run = breaks[era - 1].admitted;
  if (!run || run->goes_on_from.empty()) return eras;
  for (size_t earlier = 1; earlier < era; ++earlier) {
    if (run_shown_by(earlier, breaks) != nullptr &&
        std::ranges::count(run->goes_on_from, breaks[last_era_of_run(earlier, breaks)].old_end()))
      eras.push_back(earlier);
  }
  return eras;
}

}  // namespace weir::storage
