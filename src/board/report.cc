#include "board/report.h"

namespace weir::board {

std::optional<uint64_t> Report::hash_at(Position position) const {
  if (position == Position{}) return 0;
  for (const Point& point : points) {
    if (point.position == position) return point.hash;
  }
  for (const auto& [at, hash] : passed) {
    if (at == position) return hash;
  }
  return std::nullopt;
}

bool Report::has(const Point& point) const { return hash_at(point.position) == point.hash; }

bool Report::omits(Position position) const {
  return floor < position && position < tip().position && !hash_at(position);
}

}  // namespace weir::board
