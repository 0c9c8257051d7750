#include "office/control/keeper_chores.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "board/quorum.h"

namespace weir::office {

std::optional<Patch> keeper_chore(const Directory& directory, const board::Roster& roster,
                                  const Roster& nodes) {
  constexpr Duration kGoneAfter = 10s;
  const board::Nodes& keepers = roster.keepers.present;
  if (roster.doubted != board::Term{} && roster.doubted != directory.doubted) {
    const std::string detail = fmt::format(
        "{} go on without most of the former keepers' disks. A read may have gone back, and the "
        "last commands may be undone",
        fmt::join(keepers, ", "));
    return Patch{.based_on = directory.version,
                 .event = AuditEvent{.actor = "office", .action = "quorum lost", .detail = detail},
                 .doubted = roster.doubted};
  }
  const auto spare = std::ranges::find_if(keepers, [&](const NodeName& node) {
    return directory.nodes.contains(node) && !directory.seat_of(node) && nodes.is_up(node);
  });
  if (spare == keepers.end() || directory.seats.size() == 1) return std::nullopt;
  for (const auto& [seat, holder] : directory.seats) {
    if (!roster.keepers.has(holder) || nodes.silent_for(holder) >= kGoneAfter)
      return Patch{.based_on = directory.version, .seats = {{seat, *spare}}};
  }
  return std::nullopt;
}

bool keepers_are_full(const Roster& roster) {
  constexpr uint64_t kFreeBytesMin = 1 << 20;
  return !board::is_majority(roster.board().keepers(), [&](const NodeName& node) {
    return roster.is_up(node) && roster.report_of(node)->disk.free_bytes >= kFreeBytesMin;
  });
}

}  // namespace weir::office
