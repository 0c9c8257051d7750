#include "office/status/damage_alarm.h"

#include "link/format/resend_code.h"

namespace weir::office {
namespace {

// What both lack. A replica that has not come as far as a range lacks that too.
std::vector<Range> also_lacked_by(const Holdings& holdings, const std::vector<Range>& ranges) {
  std::vector<Range> lacked = holdings.damaged;
  lacked.push_back({holdings.applied, Position{UINT64_MAX}});
  std::vector<Range> shared;
  for (const Range& one : ranges) {
    for (const Range& other : lacked) {
      if (!one.overlaps(other)) continue;
      shared.push_back({std::max(one.after, other.after), std::min(one.last, other.last)});
    }
  }
  return shared;
}

}  // namespace

std::optional<ChainAlarm> damage_alarm(const std::string& source, const Placement& placement,
                                       const Roster& roster) {
  std::vector<Range> lacked{{Position{}, Position{UINT64_MAX}}};
  const ReplicaReport* furthest = nullptr;
  for (const NodeName& node : placement.replicas) {
    const ReplicaReport* report = roster.replica_on(node, source);
    if (report == nullptr || report->holdings.era != report->holdings.breaks) return std::nullopt;
    if (furthest != nullptr && furthest->holdings.era != report->holdings.era) return std::nullopt;
    lacked = also_lacked_by(report->holdings, lacked);
    if (furthest == nullptr || report->position > furthest->position) furthest = report;
  }
  if (furthest == nullptr || lacked.empty() || lacked.front().after >= furthest->holdings.applied) {
    return std::nullopt;
  }
  const Range range{lacked.front().after,
                    std::min(lacked.front().last, furthest->holdings.applied)};
  const std::string code = resend_code(source, furthest->lineage, range);
  return ChainAlarm{
      {"span_damaged", fmt::format("no replica of {} has a sound copy of one of its files", source),
       fmt::format("At the plant, run `weir resend {0}`, or `weir export {0} FOLDER` and bring the "
                   "disk. If the plant no longer has it, restore a backup.",
                   code)},
      code};
}

}  // namespace weir::office
