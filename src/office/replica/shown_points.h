// The most that reads with one replica may have shown, since it started.
//
// Every such point was on two disks. So none of this needs saving: after a restart, the gate keeps
// the replica shut until it has come as far. A gate that is opened by the witnesses knows only the
// points that they have noted, so any other may since be on one disk. gate_model_test.cc tries
// this.
#pragma once

#include <set>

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
  // A peer is asked to agree on the position, and may do so though its answer is lost.
  void offer(Position position) { offers_.insert(position); }
  void end_offer(Position position, bool may_have_agreed);
  // The witnesses and a peer say that no read has shown more than the point.
  void settle(const ReadPoint& point);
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
  // No peer has agreed with this replica on more, or is about to.
  Position offered() const;

 private:
  std::multiset<Position> offers_;  // that await their answers
  Position offered_;
  ReadPoint agreed_;
  std::optional<ReadPoint> pledged_;
  bool is_complete_ = false;
};

}  // namespace weir::office
