#include "office/control/clock_command.h"

#include <algorithm>

#include "base/wall.h"
#include "office/lag/complete_through.h"

namespace weir::office {

Result<std::string> accept_clocks(const std::string& name, const std::string& reason,
                                  const Roster& roster, SourceRecord& source) {
  if (reason.empty()) return invalid("give a reason, for the audit trail");
  size_t open = 0;
  std::optional<WithheldTime> withheld;
  for (const NodeName& node : source.placement.replicas) {
    if (!roster.is_open(node, name)) continue;
    const ReplicaReport& report = *roster.replica_on(node, name);
    if (report.placement_version != source.placement.version) continue;
    ++open;
    if (report.withheld) withheld = report.withheld;
  }
  if (source.pending_break || open < source.placement.majority()) {
    return unavailable("too few replicas of {} are open and up to date", name);
  }
  if (!withheld) return refused("the office does not withhold the time of {}", name);
  const int64_t soon_ns = add_saturating(withheld->now_ns, CompleteThrough::kDisorderMax.count());
  if (withheld->doubt == TimeDoubt::plant_unheard && withheld->through_ns > soon_ns) {
    return refused(
        "the data of {} ends at {} by the plant's clocks, and the office's say {}. Set the "
        "office's right, or wait until the plant is heard",
        name, format_second(withheld->through_ns), format_second(withheld->now_ns));
  }
  const auto follows_another = [](const BreakRecord& one) { return one.followed.has_value(); };
  const uint64_t rulings = std::ranges::count_if(source.breaks, follows_another);
  source.clocks = {source.clocks.count + 1, rulings, withheld->now_ns};
  // No time that replicas have told each other before counts under a new version.
  ++source.placement.version;
  return name + ": " + describe_acceptance(withheld->through_ns, withheld->now_ns, reason);
}

}  // namespace weir::office
