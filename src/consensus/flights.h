// The entries that are on their way to one follower. Heartbeats go by another connection, so one
// that overtakes them shows a path that is too narrow, and not merely long.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/ordinal.h"
#include "base/time.h"

namespace weir::raft {

// What a sound path carries in a tick, at least. That is 40 Mbit/s at the usual tick.
inline constexpr size_t kBytesPerTickMin = 250'000;
// How long work may stand still beyond that. One lost packet costs TCP four or five ticks.
inline constexpr int kStandsStillTicks = 9;

inline int ticks_to_carry(size_t bytes) { return static_cast<int>(bytes / kBytesPerTickMin); }

class Flights {
 public:
  void add(Position last, size_t bytes, Duration now) { flights_.push_back({last, bytes, now}); }
  void land_through(Position received) {
    for (; !flights_.empty() && flights_.front().last <= received; flights_.pop_front()) {
      landed_bytes_ += flights_.front().bytes;
    }
  }
  void clear() { flights_.clear(); }

  bool are_overtaken_by(std::optional<Duration> heartbeat) const {
    return !flights_.empty() && heartbeat > flights_.front().sent_at;
  }
  size_t oldest_bytes() const { return flights_.empty() ? 0 : flights_.front().bytes; }
  size_t take_landed_bytes() { return std::exchange(landed_bytes_, 0); }

 private:
  struct Flight {
    Position last;
    size_t bytes = 0;
    Duration sent_at{};
  };

  std::deque<Flight> flights_;
  size_t landed_bytes_ = 0;
};

}  // namespace weir::raft
