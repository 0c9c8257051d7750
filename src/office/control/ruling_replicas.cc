#include "office/control/ruling_replicas.h"

namespace weir::office {

std::vector<const ReplicaReport*> ruling_replicas(const std::string& source,
                                                  const Placement& placement,
                                                  const Roster& roster) {
  std::vector<const ReplicaReport*> reports;
  Position furthest;
  bool none_moves = true;
  for (const NodeName& node : placement.replicas) {
    if (!roster.is_open(node, source) || roster.is_stuck(node)) continue;
    reports.push_back(roster.replica_on(node, source));
    furthest = std::max(furthest, reports.back()->position);
    none_moves = none_moves && roster.still_for(node, source) >= Roster::kStuckAfter;
  }
  if (none_moves) {
    std::erase_if(reports, [&](const ReplicaReport* one) { return one->position < furthest; });
  }
  return reports;
}

std::optional<int64_t> complete_through_among(const std::vector<const ReplicaReport*>& reports) {
  const auto standing = [](const ReplicaReport* one) {
    return std::pair(one->holdings.era, one->chain.complete_through_ns);
  };
  return std::ranges::max(reports, {}, standing)->chain.complete_through_ns;
}

}  // namespace weir::office
