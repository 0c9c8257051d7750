// How much of a backlog may be in a WAN at once. No I/O.
//
// TCP alone would fill every queue on the way, and live data would wait behind that. So only as
// much is under way as was both sent and answered of late, which is within twice a round trip
// and a short queue. That grows until the WAN is full, and then settles with just that queue.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace weir::gateway {

class FlowWindow {
 public:
  // The size of the next piece, or zero if it must wait for an answer.
  uint64_t room(Duration now);
  void note_sent(uint64_t bytes);
  void note_failed(uint64_t bytes);
  void note_answered(uint64_t bytes, Duration sent_at, Duration now);
  // Of any small request.
  void note_round_trip(Duration length, Duration now);
  Duration round_trip() const { return round_trip_.value_or(0s); }

 private:
  std::deque<std::pair<Duration, uint64_t>> answered_;  // when each was sent, and its bytes
  Duration answered_at_{};
  uint64_t bytes_under_way_ = 0;
  size_t pieces_under_way_ = 0;
  std::optional<Duration> round_trip_;  // the least
  Duration round_trip_at_{};
};

}  // namespace weir::gateway
