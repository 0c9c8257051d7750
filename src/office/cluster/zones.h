// Zones: the racks or rooms whose nodes may all fail together (`node.zone`). A node that names none
// is in a zone of its own.
#pragma once

#include "base/alarm.h"
#include "office/cluster/directory.h"

namespace weir::office {

// For a node in a zone of its own, a name that no other zone has.
std::string zone_of(const Directory& directory, const NodeName& node);
// The members of each zone that has been named.
std::map<std::string, std::vector<NodeName>> named_zones(const Directory& directory);
// How many of `nodes` are in the zone of an earlier one. For a chain's replicas the aim is 0.
size_t crowding_of(const Directory& directory, const std::vector<NodeName>& nodes);
// The same for the replicas as they would be after `move`.
size_t crowding_after(const Directory& directory, const Placement& placement, const Move& move);

// Notices chains that have two replicas in one zone, while no move is mending any of them.
class ZoneWatch {
 public:
  // Outlasts the pause between two moves.
  static constexpr Duration kAlarmAfter = 30s;

  void adopt(const Directory& directory, Duration now);
  std::optional<Alarm> alarm(Duration now) const;

 private:
  std::optional<Alarm> alarm_;
  Duration since_{};
};

}  // namespace weir::office
