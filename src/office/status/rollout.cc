#include "office/status/rollout.h"

namespace weir::office {

Rollout survey_rollout(const Directory& directory, const Roster& roster, Rollout::Depth depth) {
  Rollout rollout;
  for (const NodeName& node : directory.members()) {
    std::optional<Rollout::Release>& release = rollout.nodes[node];
    const NodeReport* report = roster.report_of(node);
    if (report == nullptr || roster.silent_for(node) > Rollout::kReportAgeMax) continue;
    release = {report->version, report->formats};
    if (!report->can_stand_in || report->directory_version < directory.version) {
      rollout.not_ready.push_back(node + " has yet to rejoin the others");
    }
    for (const NodeName& other : report->unheard) {
      if (!roster.is_up(other)) continue;  // which is a reason by itself
      rollout.not_ready.push_back(fmt::format("{} has yet to hear {}", node, other));
    }
  }
  if (depth == Rollout::Depth::releases) return rollout;
  for (const auto& [source, record] : directory.sources) {
    if (record.placement.replicas.size() < std::min<size_t>(rollout.nodes.size(), 3)) {
      rollout.not_ready.push_back(source + " has yet to get all its replicas");
    }
    const auto is_live = [&](const NodeName& node) {
      return roster.is_open(node, source) &&
             roster.replica_on(node, source)->chain.state == ChainState::live;
    };
    const bool has_live_one = std::ranges::any_of(record.placement.replicas, is_live);
    for (const NodeName& node : record.placement.replicas) {
      if (!rollout.nodes[node] || (has_live_one ? is_live(node) : roster.is_open(node, source)))
        continue;
      rollout.not_ready.push_back(fmt::format("{} on {} has yet to catch up", source, node));
    }
  }
  return rollout;
}

}  // namespace weir::office
