#include "office/intake/diode_turns.h"

namespace weir::office {
namespace {

constexpr Duration kQuietAfter = 1s;
// A diode that only stood in for this node has had time to come back.
constexpr int kAlarmAfterTicks = 15s / Roster::kReportEvery;
// By then the diode has been moved on purpose, or somebody knows.
constexpr Duration kAcceptedAfter = 1h;

}  // namespace

bool DiodeTurns::lands_elsewhere(const std::string& source, const Directory& directory) const {
  const auto record = directory.sources.find(source);
  if (record == directory.sources.end() || record->second.lands_on != self_) return false;
  // Each of two diodes has an alarm of its own.
  const auto hears_twins = [&](const NodeName& node) {
    const ReplicaReport* replica = roster_.replica_on(node, source);
    return replica != nullptr && replica->chain.has_two_diodes;
  };
  return std::ranges::none_of(record->second.placement.replicas, hears_twins) &&
         std::ranges::any_of(directory.nodes, [&](const auto& node) {
           const NodeReport* report = roster_.report_of(node.first);
           return node.first != self_ && report != nullptr && report->landing.contains(source) &&
                  !report->unheard.contains(self_);
         });
}

void DiodeTurns::tick(const gateway::Engine& engine, const Directory& directory) {
  std::map<std::string, int> before = std::exchange(ticks_elsewhere_, {});
  for (const auto& [source, chain] : engine.chains()) {
    const Duration silence = chain.silent_for().value_or(0s);
    if (silence >= kQuietAfter && silence < kAcceptedAfter && lands_elsewhere(source, directory))
      ticks_elsewhere_[source] = before[source] + 1;
  }
}

std::optional<Alarm> DiodeTurns::alarm() const {
  for (const auto& [source, ticks] : ticks_elsewhere_) {
    if (ticks < kAlarmAfterTicks) continue;
    return Alarm{
        "diode_turned_away",
        fmt::format("the diode of {} no longer delivers to {}, but to another node", source, self_),
        "Unless it was moved on purpose, check the network and the firewalls between that diode "
        "and this node."};
  }
  return std::nullopt;
}

}  // namespace weir::office
