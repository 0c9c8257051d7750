#include "office/lag/complete_through.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

// Files overtake each other on their way to the replicas by less than this.
constexpr Duration kDisorderMax = 10s;

}  // namespace

CompleteThrough::CompleteThrough(const std::optional<Anchor>& anchor) {
  if (anchor) last_file_ = {anchor->sent.monotonic, anchor->arrived.wall_ns};
}

void CompleteThrough::heard(Instant sent, int64_t arrived_wall_ns) {
  last_file_ = {sent.monotonic, arrived_wall_ns};
  // If both sides now say that the time is yet to come, both were fast when it was reached.
  const int64_t now_ns = std::max(sent.wall_ns, arrived_wall_ns);
  if (through_ns_ > add_saturating(now_ns, kDisorderMax.count())) retract();
}

void CompleteThrough::reach(Instant moment, Duration margin, int64_t wall_now_ns) {
  if (!last_file_) return;
  const Duration later = moment.monotonic - last_file_->monotonic;
  const int64_t wall_ns =
      std::min({moment.wall_ns, wall_now_ns, add_saturating(last_file_->wall_ns, later.count())});
  vouch(add_saturating(wall_ns, -margin.count()));
}

}  // namespace weir::office
