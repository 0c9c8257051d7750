#include "board/report.h"

#include <algorithm>

namespace weir::board {

const Point* Report::at(Position position) const {
  const auto found = std::ranges::find(points, position, &Point::position);
  return found == points.end() ? nullptr : &*found;
}

bool Report::has(const Point& point) const {
  if (point.position == Position{}) return true;
  const Point* own = at(point.position);
  return own != nullptr && own->is_at(point);
}

bool Report::is_silent_on(const Chain& chain) const {
  const auto omits = [&](Position position) {
    return chain.floor < position && position < tip().position && at(position) == nullptr;
  };
  const bool can_scan = is_whole && has(chain.point);
  return ruling != chain.ruling || omits(chain.point.position) || omits(chain.asked) ||
         (!can_scan && knew != chain.point.position);
}

}  // namespace weir::board
