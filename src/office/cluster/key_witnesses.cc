#include "office/cluster/key_witnesses.h"

#include <algorithm>

namespace weir::office {

bool knows_keys_of(const SourceRecord& source, const NodeName& self, const Directory& directory,
                   const Roster& roster) {
  // Settings may name a key that has been revoked, and a node that has only those is no witness.
  if (directory.version == 0) return false;
  if (roster.is_in_step()) return true;
  const auto is_witness = [&](const NodeName& node) {
    const NodeReport* report = roster.report_of(node);
    return report != nullptr && report->directory_version > 0 && roster.is_heard_since_waking(node);
  };
  const auto is_not_ahead = [&](const NodeName& node) {
    return node == self ||
           (is_witness(node) && roster.report_of(node)->directory_version <= directory.version);
  };
  const auto has_no_other_keys = [&](const NodeName& node) {
    return is_not_ahead(node) ||
           (is_witness(node) && roster.report_of(node)->access_digest == directory.access.digest());
  };
  // A later directory may have other members, so its holder must have lately passed a barrier.
  const auto vouches_for_members = [&](const NodeName& node) {
    return is_not_ahead(node) || (has_no_other_keys(node) && roster.report_of(node)->can_stand_in);
  };
  const auto holds_for_half = [](const auto& nodes, const auto& condition) {
    return 2 * std::ranges::count_if(nodes, condition) >= std::ssize(nodes);
  };
  const size_t replicas = std::ranges::count_if(source.placement.replicas, has_no_other_keys);
  return replicas >= source.placement.majority() &&
         holds_for_half(directory.members(), has_no_other_keys) &&
         holds_for_half(roster.board().roster->keepers.present, vouches_for_members);
}

Status check_most_members_know(uint64_t version, const Directory& directory, const Roster& roster) {
  std::vector<NodeName> lacking = directory.members();
  const size_t members = lacking.size();
  std::erase_if(lacking, [&](const NodeName& node) { return roster.has_directory(node, version); });
  if (2 * lacking.size() < members) return ok();
  return unavailable("{} have not heard. Start them, or mend their network",
                     fmt::join(lacking, " and "));
}

}  // namespace weir::office
