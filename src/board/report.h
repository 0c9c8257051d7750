// What a replica tells the clerk of its copy of a chain.
#pragma once

#include "board/chain.h"

namespace weir::board {

// All is of the one history that the replica follows, and is on its disk.
struct Report {
  // Enough for two replicas to name a common point at once, unless one trails far.
  static constexpr size_t kRecentPoints = 8;

  uint64_t ruling = 0;  // the last that it has applied
  // It has all that has not expired, up to its tip. A new replica that has only the tail, from some
  // point of the board on, is not whole.
  bool is_whole = false;
  // Where it has stood, in order, and last its tip. Only these can become the board's point, since
  // only there it knows the count of series.
  std::vector<Point> points;
  // Of the board's point, when the report was made. Only such a report can show that it is lost.
  Position knew;
  // Its hash at the board's `point` and `asked`, if it is beyond them and they are not in `points`.
  // The hash is 0 if it has no boundary there.
  std::vector<std::pair<Position, uint64_t>> passed;
  Position floor;  // all up to here has expired, and its hashes too

  Point tip() const { return points.empty() ? Point{} : points.back(); }
  std::optional<uint64_t> hash_at(Position position) const;
  bool has(const Point& point) const;
  // Whether it is beyond the position, and does not say how it came through.
  bool omits(Position position) const;

  bool operator==(const Report&) const = default;
};

}  // namespace weir::board
