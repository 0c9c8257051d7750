#include "office/control/override_command.h"

#include <fmt/ranges.h>

#include "office/status/point_alarms.h"

namespace weir::office {

Result<std::string> override_chain(const std::string& name, const Roster& roster,
                                   SourceRecord& source) {
  Placement& placement = source.placement;
  const board::Chain* chain = roster.chain(name);
  if (chain == nullptr || !point_alarm(name, placement, roster))
    return refused("{} waits for no replica. After a failure, that takes 5 s to tell", name);
  const bool gives_up_point =
      chain->standing != board::Standing::shown || !read_failures(name, placement, roster).empty();

  std::vector<NodeName> dropped;
  std::erase_if(placement.replicas, [&](const NodeName& node) {
    const ReplicaReport* replica = roster.replica_on(node, name);
    if (replica != nullptr ? replica->state != ReplicaState::failed : roster.is_up(node))
      return false;
    dropped.push_back(node);
    return true;
  });
  if (placement.replicas.empty()) {
    return refused("no replica of {} runs. Start one, or use `weir node replace --force`", name);
  }
  placement.move.reset();
  ++placement.version;
  std::string detail =
      fmt::format("{} goes on with what {} can show", name, fmt::join(placement.replicas, " and "));
  if (!dropped.empty()) detail += fmt::format(", without {}", fmt::join(dropped, " and "));
  if (!gives_up_point) return detail;
  ++source.overrides;
  if (chain->standing == board::Standing::inherited) return detail;
  return fmt::format("{}; it had shown up to position {}", detail, chain->point.position);
}

}  // namespace weir::office
