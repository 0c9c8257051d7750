#include "office/cluster/key_witnesses.h"

#include <algorithm>

namespace weir::office {

bool knows_keys_of(const SourceRecord& source, const NodeName& self, const Directory& directory,
                   const Roster& roster) {
  // Settings may name a key that has been revoked, and a node that has only those is no witness.
  if (directory.version == 0) return false;
  if (roster.is_in_step()) return true;
  const auto is_in_step = [&](const NodeName& node) {
    if (node == self) return true;
    const NodeReport* report = roster.report_of(node);
    return report != nullptr && report->directory_version > 0 &&
           roster.is_heard_since_waking(node) &&
           (report->directory_version <= directory.version ||
            report->access_digest == directory.access.digest());
  };
  const size_t replicas = std::ranges::count_if(source.placement.replicas, is_in_step);
  return replicas >= source.placement.majority();
}

Status check_replicas_know(uint64_t version, const SourceRecord& source, const Roster& roster) {
  std::vector<NodeName> lacking = source.placement.replicas;
  std::erase_if(lacking, [&](const NodeName& node) { return roster.has_directory(node, version); });
  if (lacking.size() < source.placement.majority()) return ok();
  return unavailable(
      "the source's replicas on {} have not heard. Start "
      "them, or mend their network",
      fmt::join(lacking, " and "));
}

}  // namespace weir::office
