#include "office/cluster/growth.h"

namespace weir::office {

Result<std::optional<Directory>> grown(const Directory& directory, const Directory& seed) {
  if (directory.seats.size() != 1) return std::nullopt;
  Patch patch{.based_on = directory.version};
  std::vector<NodeName> active;
  for (const auto& [name, record] : directory.nodes) {
    if (!record.draining) active.push_back(name);
  }
  for (const auto& [name, record] : seed.nodes) {
    if (directory.nodes.contains(name)) continue;
    patch.nodes[name] = record;
    active.push_back(name);
  }
  if (active.size() == 1) return std::nullopt;
  if (active.size() < kSeats) {
    return invalid(
        "an office has one node, or three and more, and this one has {}. Add a host with "
        "`weir init office --update`, and give each node its new folder",
        fmt::join(active, " and "));
  }
  const NodeName& founder = directory.seats.begin()->second;
  // The empty nodes would not wait for it, and would start an office of their own.
  if (!patch.nodes.empty() && !seed.seat_of(founder)) {
    return invalid("peers: {} holds the office's data, so it must be among the first three names",
                   founder);
  }
  std::ranges::sort(active);
  for (const NodeName& node : std::span(active).first(kSeats)) patch.seats[node] = node;
  patch.event = {.actor = "settings",
                 .action = "office grew",
                 .detail = fmt::format("to {}", fmt::join(active, ", "))};
  Directory next = directory;
  next.seats.clear();
  apply(patch, next);
  // No node answers under a directory that is growing.
  return next;
}

}  // namespace weir::office
