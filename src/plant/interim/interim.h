// An interim is a short log of two nodes. It saves writes while the plant's own log waits for the
// third node, and is moved into that log afterward (docs/internals/plant.md#interims).
#pragma once

#include <map>
#include <optional>
#include <set>

#include "plant/log/entry.h"
#include "plant/log/registers.h"

namespace weir {

// The registers of an interim begin with these: what it is, and how far it has been moved.
inline constexpr std::string_view kInterimPrefix = "interim/";
inline constexpr std::string_view kMovedPrefix = "moved/";

using InterimId = uint64_t;  // random

// It lasts only while both processes do, so each copy is written once, from start to end.
struct Interim {
  InterimId id = 0;
  NodeName first;  // gives the writes their order
  NodeName second;
  std::set<InterimId> follows;  // those on either disk when it began
  int64_t began_ns = 0;

  bool has_member(const NodeName& node) const { return node == first || node == second; }
  Note note() const;
};

struct Moved {
  LogMark through;      // of the interim's own numbers and running hash
  int64_t wall_ns = 0;  // of that write
  bool is_all = false;

  Note note(InterimId id) const;
};

// The mark of `write`, if it comes straight after `previous`.
LogMark mark_after(LogMark previous, const InterimWrite& write);
Moved moved_of(const Registers& registers, InterimId id);

// Of several interims that wait, the one whose writes came first. `copies` has the interims on the
// disk of each node that has answered. Null if it takes a further answer to tell.
const Interim* earliest_of(const std::vector<Interim>& waiting,
                           const std::map<NodeName, std::set<InterimId>>& copies);

}  // namespace weir
