#include "store/read/write_times.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::storage {
namespace {

// Clocks that were less far behind hide no sound row, and would only cost a second search.
constexpr Duration kSlowBy = 12h;

// The wall time at log time 0, by this boundary's clock.
int64_t origin_of(const Boundary& boundary) {
  return add_saturating(boundary.wall_ns, -std::max(boundary.log_time, 0ns).count());
}

}  // namespace

int64_t surely_plausible_until(const SpanHeader& header) {
  return plausible_until(std::min(header.after.wall_ns, header.last.wall_ns));
}

std::vector<int64_t> surely_plausible_until(const SnapshotParts& parts, int64_t present_ns) {
  const PieceList& pieces = parts.pieces;
  std::vector<int64_t> by_present(parts.eras.size());
  for (const Piece& piece : pieces) {
    by_present[piece.era] =
        origin_of({.log_time = piece.stored.header().last.log_time, .wall_ns = present_ns});
  }
  std::vector<int64_t> by_earlier(parts.eras.size(), INT64_MIN);
  std::vector<int64_t> until;
  until.reserve(pieces.size());
  for (const Piece& piece : pieces) {
    const SpanHeader& header = piece.stored.header();
    int64_t& earlier = by_earlier[piece.era];
    earlier = std::max(earlier, origin_of(header.after));
    const int64_t witnessed = plausible_until(
        add_saturating(std::min(earlier, by_present[piece.era]), header.after.log_time.count()));
    const int64_t own = surely_plausible_until(header);
    until.push_back(witnessed > add_saturating(own, kSlowBy.count()) ? witnessed : own);
  }
  return until;
}

std::optional<int64_t> last_row_of_a_slow_clock(const SnapshotParts& parts, int64_t present_ns) {
  const std::vector<int64_t> until = surely_plausible_until(parts, present_ns);
  std::optional<int64_t> last_ns;
  for (size_t index = 0; index < until.size(); ++index) {
    const SpanHeader& header = parts.pieces[index].stored.header();
    const int64_t latest_ns = std::min(until[index], header.max_time_ns);
    if (latest_ns > surely_plausible_until(header))
      last_ns = std::max(last_ns, std::optional(latest_ns));
  }
  return last_ns;
}

}  // namespace weir::storage
