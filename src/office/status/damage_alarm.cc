#include "office/status/damage_alarm.h"

#include "link/format/resend_code.h"

namespace weir::office {
namespace {

std::vector<Range> overlaps_of(const std::vector<Range>& lacked, const std::vector<Range>& ranges) {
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
  std::vector<Range> lacked_earlier = lacked;  // from before a lineage break
  const ReplicaReport* furthest = nullptr;
  for (const NodeName& node : placement.replicas) {
    const ReplicaReport* report = roster.replica_on(node, source);
    if (report == nullptr || report->holdings.era != report->holdings.breaks) return std::nullopt;
    if (furthest != nullptr && furthest->holdings.era != report->holdings.era) return std::nullopt;
    // A replica that has not come as far as a range lacks that too.
    std::vector<Range> own = report->holdings.damaged;
    own.push_back({report->holdings.applied, Position{UINT64_MAX}});
    lacked = overlaps_of(own, lacked);
    lacked_earlier = overlaps_of(report->shared_damage, lacked_earlier);
    if (furthest == nullptr || report->position > furthest->position) furthest = report;
  }
  if (furthest == nullptr) return std::nullopt;
  lacked = overlaps_of({{Position{}, furthest->holdings.applied}}, lacked);
  if (lacked.empty()) lacked = lacked_earlier;
  if (lacked.empty()) return std::nullopt;
  const Range range = lacked.front();
  const std::string code = resend_code(source, furthest->lineage, range);
  return ChainAlarm{
      {"span_damaged", fmt::format("no replica of {} has a sound copy of one of its files", source),
       fmt::format("At the plant, run `weir resend {0}`, or `weir export {0} FOLDER` and bring the "
                   "disk. If the plant no longer has it, restore a backup.",
                   code)},
      code};
}

}  // namespace weir::office
