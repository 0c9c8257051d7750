// Zones: the racks or rooms whose nodes may all fail together (`node.zone`). A node that names none
// is in a zone of its own.
#pragma once

#include "base/alarm.h"
#include "board/board.h"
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

// Notices chains that have two replicas in one zone, while no move is mending any of them. And it
// notices a zone with so many of the board's keepers that the others could not go on.
class ZoneWatch {
 public:
  // Outlasts the pause between two moves.
  static constexpr Duration kAlarmAfter = 30s;

  void adopt(const Directory& directory, Duration now);
  void follow(const board::Roster& roster, Duration now);
  std::optional<Alarm> alarm(Duration now) const;

 private:
  struct Unmet {
    std::optional<Alarm> alarm;
    Duration since{};

    void set(std::optional<Alarm> next, Duration now);
  };

  Unmet chains_;
  Unmet keepers_;
};

}  // namespace weir::office
