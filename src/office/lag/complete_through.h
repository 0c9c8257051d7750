// The time up to which a replica has everything that its plant saved.
//
// It is the plant's wall time at the newest moment that the replica holds, but never later than the
// office's own clock allows: that moment was before the last file arrived, by at least the log time
// between the two. So a plant whose clocks are fast cannot vouch for the future. It never goes
// back, so a plant whose clocks step back takes nothing away.
#pragma once

#include "office/lag/lag.h"

namespace weir::office {

class CompleteThrough {
 public:
  // `anchor` is a file that was heard before a restart.
  explicit CompleteThrough(const std::optional<Anchor>& anchor);

  // A file that is newer than all before it.
  void heard(Instant sent, int64_t arrived_wall_ns);
  // The replica has all that was saved until `margin` before this moment of the plant's.
  // Without a file to check it by, that changes nothing, and the peers must tell.
  void reach(Instant moment, Duration margin, int64_t wall_now_ns);
  // A time that has passed these checks already, on a peer that stood no further than this replica.
  void vouch(std::optional<int64_t> through_ns) { through_ns_ = std::max(through_ns_, through_ns); }
  // The replica has lost the end of what it held.
  void retract() { through_ns_.reset(); }

  std::optional<int64_t> ns() const { return through_ns_; }

 private:
  std::optional<Instant> last_file_;  // its log time, and its arrival by the office's clock
  std::optional<int64_t> through_ns_;
};

}  // namespace weir::office
