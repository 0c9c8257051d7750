// The most that reads with one replica may have shown, since it started.
//
// Every such point is on two disks. So none of this needs saving: after a restart, the gate keeps
// the replica shut until it has come as far as either peer.
#pragma once

#include "office/cluster/requests.h"

namespace weir::office {

// Of two points on one history: the later, with the later of their times.
ReadPoint later_of(const ReadPoint& one, const ReadPoint& other);

class ShownPoints {
 public:
  // It has the point, and has agreed on it with an open peer. Only a read of its own is sure to
  // cover all that was shown before it started.
  void agree(const ReadPoint& point, bool is_own_read);
  // A peer shows the point, which this replica may lack.
  void pledge(const ReadPoint& point);
  // Gives a pledge once the replica has come to it.
  std::optional<ReadPoint> redeem(Position position);

  // The replica's time is now this, and may have been lowered.
  void heed_time(std::optional<int64_t> complete_through_ns);
  // An operator has set the times aside or has overridden a gate, or a gate has closed.
  void start_over();

  const std::optional<ReadPoint>& pledged() const { return pledged_; }
  ReadPoint furthest() const { return later_of(agreed_, pledged_.value_or(ReadPoint{})); }
  // Whether no read with this replica has ever shown more than `furthest`.
  bool is_complete() const { return is_complete_; }

 private:
  ReadPoint agreed_;
  std::optional<ReadPoint> pledged_;
  bool is_complete_ = false;
};

}  // namespace weir::office
