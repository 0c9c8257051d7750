// The wall clocks of a node's peers, by which one wrong clock is outvoted.
//
// A peer that falls silent keeps its vote: its last reading runs on by this node's monotonic clock.
#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "base/transport.h"

namespace weir {

class PeerClocks {
 public:
  enum class OfTwo : uint8_t { earlier, later };

  void hear(const NodeName& peer, int64_t wall_ns, Duration now);
  void forget_all_but(const std::vector<NodeName>& peers);
  size_t size() const { return clocks_.size(); }

  // Of these and the node's own clock. That one stands if it is within a second of the median.
  int64_t median_ns(int64_t own_ns, Duration now, OfTwo of_two) const;

 private:
  struct Clock {
    int64_t wall_ns = 0;
    Duration read_at{};
    std::optional<Duration> behind_since;  // since when its messages have shown an earlier time

    int64_t at(Duration now) const;
  };

  std::map<NodeName, Clock> clocks_;
};

}  // namespace weir
