// How much of one chain's live data may be in a WAN at once. No I/O.
//
// A back-fill makes live spans as fast as the diode carries them. So only as much is under way as
// was both sent and answered of late. The queue that this leaves is longer than a transfer's, so
// live data goes ahead of a backlog.
#pragma once

#include <deque>

#include "base/time.h"

namespace weir::gateway {

class LivePace {
 public:
  bool has_room(uint64_t bytes, Duration round_trip, Duration now) {
    const Duration since = now - 2 * (round_trip + kQueue);
    for (; !answered_.empty() && answered_.front().first < since; answered_.pop_front())
      answered_bytes_ -= answered_.front().second;
    return bytes_under_way_ == 0 || bytes_under_way_ + bytes <= kBytesMin + answered_bytes_;
  }
  void note_sent(uint64_t bytes) { bytes_under_way_ += bytes; }
  void note_ended(uint64_t bytes, Duration sent_at, bool is_answered) {
    bytes_under_way_ -= bytes;
    if (!is_answered) return;
    answered_.emplace_back(sent_at, bytes);
    answered_bytes_ += bytes;
  }

 private:
  static constexpr Duration kQueue = 300ms;
  static constexpr uint64_t kBytesMin = 8 << 10;

  std::deque<std::pair<Duration, uint64_t>> answered_;  // when each was sent, and its bytes
  uint64_t answered_bytes_ = 0;
  uint64_t bytes_under_way_ = 0;
};

}  // namespace weir::gateway
