#include "office/control/landing_watch.h"

#include <algorithm>

#include "office/cluster/weights.h"

namespace weir::office {
namespace {

constexpr Duration kFirstPatience = 5s;
constexpr Duration kPatienceMin = 2min;
constexpr Duration kPatienceMax = 72h;  // a diode that has failed over on a Friday night
// So that a diode that keeps changing its mind costs at most this much copying.
constexpr uint64_t kMovedBytesPerSecond = 1'000'000;

}  // namespace

Duration LandingWatch::patience_for(uint64_t stored_bytes) {
  const std::chrono::seconds scaled(stored_bytes / kMovedBytesPerSecond);
  return std::clamp<Duration>(scaled, kPatienceMin, kPatienceMax);
}

void LandingWatch::observe(const Directory& directory, const Roster& roster) {
  for (const auto& [node, record] : directory.nodes) {
    const NodeReport* report = roster.report_of(node);
    if (report == nullptr) continue;
    for (const std::string& source : report->landing) {
      Run& run = runs_[source];
      if (run.node != node) run = {node};
      run.length += Roster::kReportEvery;
    }
  }
}

std::optional<Patch> LandingWatch::news(const Directory& directory, const Roster& roster) const {
  // Otherwise the first node that is heard of may only stand in for one that is down.
  const bool all_up =
      std::ranges::all_of(directory.members(), std::bind_front(&Roster::is_up, &roster));
  Patch patch{.based_on = directory.version};
  for (const auto& [name, source] : directory.sources) {
    const auto run = runs_.find(name);
    if (run == runs_.end() || run->second.node == source.lands_on) continue;
    const Duration patience = source.lands_on.empty() && all_up
                                  ? kFirstPatience
                                  : patience_for(bytes_of(name, source.placement, roster));
    if (run->second.length >= patience) (patch.sources[name] = source).lands_on = run->second.node;
  }
  return patch.sources.empty() ? std::nullopt : std::optional(patch);
}

}  // namespace weir::office
