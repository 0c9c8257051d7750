// Whether a replica takes long to reach what a peer already has, whatever the cause. A read there
// would wait as long, so queries go to another.
#pragma once

#include <optional>

#include "base/ordinal.h"
#include "base/time.h"

namespace weir::office {

class TrailWatch {
 public:
  // `theirs` is that of the furthest open peer.
  void hear_peers_at(Position theirs, Duration now) {
    if (goal_ && theirs < goal_->position) goal_.reset();
    if (!goal_ && theirs > own_) goal_ = Goal{theirs, now};
  }
  // Call it when the store has advanced, and every tick.
  void stand_at(Position own, Duration now) {
    own_ = own;
    if (!goal_) return;
    if (now - goal_->heard_at >= kTrailsFrom) trails_until_ = now + kRememberedFor;
    if (own >= goal_->position) goal_.reset();
  }

  bool trails(Duration now) const { return now < trails_until_; }

 private:
  static constexpr Duration kTrailsFrom = 80ms;
  // Each change of reader costs the new one its caches.
  static constexpr Duration kRememberedFor = 10s;

  struct Goal {
    Position position;
    Duration heard_at;
  };

  Position own_;
  std::optional<Goal> goal_;
  Duration trails_until_ = Duration::min();
};

}  // namespace weir::office
