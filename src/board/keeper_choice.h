// Which members should be the keepers, and which losses those would survive.
#pragma once

#include "board/quorum.h"

namespace weir::board {

inline constexpr size_t kKeepersMax = 6;

enum class Fitness : uint8_t {
  lost,    // long silent, or unable to write
  unsure,  // it may stay a keeper, but is not made one
  fit,
};

// Up to six, spread evenly over the zones, with as few changes to `present` as that allows. A
// keeper that is leaving stays until another can take its place. A lost keeper is replaced. Where
// no node is spare it is dropped, so that the rest can survive a further loss. But nodes that went
// down one by one may not all return, so an office of six or more keeps four, and a smaller one
// most of its members. It goes from six straight to four, since only an even number is safe from a
// machine that is reverted with its memory.
Nodes choose_keepers(const Members& members, const Nodes& present,
                     absl::FunctionRef<Fitness(const NodeName&)> fitness);

// What the board itself survives from here. Each chain also needs a replica that has its point.
struct Survival {
  size_t deaths = 0;                  // of any nodes at once
  std::optional<size_t> power_cut;    // so many may then stay dead. Empty if it would not resume
  std::set<std::string> fatal_zones;  // whose loss would stop the office

  bool operator==(const Survival&) const = default;
};

Survival survival_of(const Roster& roster, Counts is_up);

}  // namespace weir::board
