#include "office/control/clock_command.h"

#include <algorithm>

#include "base/wall.h"
#include "office/lag/complete_through.h"

namespace weir::office {
namespace {

// Whether a replica goes by a time that most of their own clocks have fallen behind.
bool goes_by_former_clocks(const std::vector<const ReplicaReport*>& open) {
  std::vector<int64_t> own_ns;
  std::ranges::transform(open, std::back_inserter(own_ns), &ReplicaReport::wall_ns);
  std::ranges::sort(own_ns);
  const int64_t soon_ns =
      add_saturating(own_ns[own_ns.size() / 2], CompleteThrough::kDisorderMax.count());
  return std::ranges::any_of(open, [&](const ReplicaReport* one) {
    return one->withheld && one->withheld->now_ns > soon_ns;
  });
}

// A replica believes that its peers' clocks have gone back only after some seconds, and may take
// over their doubt before that. By the time of an alarm, each has had those seconds.
bool is_still_finding_a_step(const std::vector<const ReplicaReport*>& open) {
  if (goes_by_former_clocks(open)) return true;
  const auto went_back = [](const ReplicaReport* one) {
    return one->withheld && one->withheld->doubt == TimeDoubt::clocks_went_back;
  };
  const auto sees_it = [](const ReplicaReport* one) {
    return one->withheld && one->withheld->now_ns < one->withheld->through_ns;
  };
  return std::ranges::any_of(open, went_back) && !std::ranges::all_of(open, sees_it) &&
         std::ranges::none_of(open, &ReplicaReport::has_long_withheld);
}

}  // namespace

Result<std::string> accept_clocks(const std::string& name, const std::string& reason,
                                  const Roster& roster, SourceRecord& source) {
  if (reason.empty()) return invalid("give a reason, for the audit trail");
  std::vector<const ReplicaReport*> open;
  std::optional<WithheldTime> withheld;
  for (const NodeName& node : source.placement.replicas) {
    if (!roster.is_open(node, name)) continue;
    const ReplicaReport& report = *roster.replica_on(node, name);
    if (report.placement_version != source.placement.version) continue;
    open.push_back(&report);
    if (report.withheld) withheld = report.withheld;
  }
  if (source.pending_break || open.size() < source.placement.majority()) {
    return unavailable("too few replicas of {} are open and up to date", name);
  }
  if (!withheld) return refused("the office does not withhold the time of {}", name);
  if (is_still_finding_a_step(open))
    return unavailable("the replicas of {} are still comparing their clocks", name);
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
