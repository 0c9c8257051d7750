#include "store/read/write_times.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::storage {

std::vector<int64_t> surely_plausible_until(const SnapshotParts& parts) {
  std::vector<int64_t> until;
  until.reserve(parts.pieces.size());
  std::optional<size_t> era;
  std::span<const AuditEvent> acts;  // of that era, after the piece before
  int64_t origin_ns = INT64_MIN;     // the wall time at log time 0
  for (const Piece& piece : parts.pieces) {
    if (std::exchange(era, piece.era) != piece.era) {
      acts = parts.eras[piece.era].notes->audit;
      origin_ns = INT64_MIN;
    }
    const Boundary& after = piece.stored.header().after;
    for (; !acts.empty() && acts.front().position <= after.position; acts = acts.subspan(1)) {
      if (acts.front().action == kClockAction) origin_ns = INT64_MIN;
    }
    const int64_t log_time_ns = std::max(after.log_time, 0ns).count();
    origin_ns = std::max(origin_ns, add_saturating(after.wall_ns, -log_time_ns));
    until.push_back(plausible_until(add_saturating(origin_ns, log_time_ns)));
  }
  return until;
}

}  // namespace weir::storage
