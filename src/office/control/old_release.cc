#include "office/control/old_release.h"

#include <algorithm>

#include "office/control/ruling_replicas.h"
#include "office/control/rulings.h"

namespace weir::office {

Status check_beside_old_release(const OfficeCommand& command, const NodeName& leader,
                                const Directory& directory, const Roster& roster) {
  if (command.verb != "new-lineage") return ok();
  std::map<std::string, std::string> arguments = command.arguments;
  const std::string name = arguments["source"];
  const auto source = directory.sources.find(name);
  if (source == directory.sources.end() ||
      arguments["accept"].find("third-history") != std::string::npos) {
    return ok();
  }
  const Placement& placement = source->second.placement;
  const Witnesses witnesses = ruling_replicas(name, placement, roster);
  const std::optional<Successor> successor = successor_among(witnesses);
  if (!successor || !successor->rival) return ok();

  const auto is_old = [&](const NodeName& node) {
    const NodeReport* report = roster.report_of(node);
    return report != nullptr && report->formats.known < kFormatsOf041;
  };
  const auto has_looked = [&](const NodeName& node) {
    const ReplicaReport* report = roster.replica_on(node, name);
    return !is_old(node) && std::ranges::count(witnesses, report) > 0 && report->chain.successor;
  };
  if (std::ranges::none_of(placement.replicas, has_looked)) {
    return refused(
        "only replicas of release 0.4.0 have compared the histories of {}, and they cannot tell "
        "whether this would leave out a third. Upgrade one and try again, or add third-history to "
        "--accept",
        name);
  }
  if (!successor->left_out || !is_old(leader)) return ok();
  SourceRecord draft = source->second;
  return rule_new_lineage(command, witnesses, 0, draft).status();
}

}  // namespace weir::office
