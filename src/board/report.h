// What a replica tells the clerk of its copy of a chain.
#pragma once

#include "board/chain.h"

namespace weir::board {

struct Report {
  // Enough for two replicas to name a common point at once, unless one trails far.
  static constexpr size_t kRecentPoints = 8;

  uint64_t ruling = 0;  // the last that it has applied
  // It has all from the chain's floor up to its tip. A new replica that has only the tail, from
  // some point of the board on, is not whole.
  bool is_whole = false;
  // Synced points of the one history that it follows, in order, and last its tip. They are its most
  // recent ones, and those at the board's `point` and `asked` if it has come so far. A replica that
  // knows that its history does not lead through the board's point lists none.
  std::vector<Point> points;
  // Of the board's point, when the report was made. Only such a report can show that it is lost.
  Position knew;

  Point tip() const { return points.empty() ? Point{} : points.back(); }
  const Point* at(Position position) const;
  bool has(const Point& point) const;
  // Whether the replica must report again, now that the board has `chain`.
  bool is_silent_on(const Chain& chain) const;

  bool operator==(const Report&) const = default;
};

}  // namespace weir::board
