#include "office/control/retention_chore.h"

#include "store/common/retention_vote.h"

namespace weir::office {

bool voters_are_full(const Directory& directory, const Roster& roster) {
  constexpr uint64_t kFreeBytesMin = 1 << 20;
  const size_t with_room = std::ranges::count_if(directory.seats, [&](const auto& seat) {
    return roster.is_up(seat.second) &&
           roster.report_of(seat.second)->disk.free_bytes >= kFreeBytesMin;
  });
  return 2 * with_room <= directory.seats.size();
}

std::optional<Patch> retention_chore(const Directory& directory, const Roster& roster,
                                     Duration since_last) {
  Patch patch{.based_on = directory.version};
  const bool is_sparing = voters_are_full(directory, roster);
  bool is_due = false;
  std::vector<const RetentionReport*> reports;
  for (const auto& [name, source] : directory.sources) {
    reports.clear();
    for (const NodeName& node : source.placement.replicas) {
      if (const ReplicaReport* replica = roster.replica_on(node, name))
        reports.push_back(&replica->retention);
    }
    const RetentionRecord* next =
        storage::choose_proposal(source.retention, reports, Duration::max());
    if (next == nullptr) continue;
    const bool only_raises_floors = source.retention && source.retention->setting == next->setting;
    if (is_sparing && only_raises_floors &&
        std::ranges::none_of(reports, &RetentionReport::is_full))
      continue;
    patch.retentions[name] = *next;
    is_due = is_due || storage::choose_proposal(source.retention, reports, since_last) != nullptr;
  }
  return is_due ? std::optional(std::move(patch)) : std::nullopt;
}

}  // namespace weir::office
