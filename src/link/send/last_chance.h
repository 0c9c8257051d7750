// Sends the spans that are about to leave the window a few more times, plain, each shard at moments
// of its own that follow no rhythm (journal/overlay.md).
//
// The overlay repeats a shard once a turn, so a link that fails once a turn loses the same shards
// again and again. Here each copy of each shard is lost or not by itself. With three copies, a link
// that is down a quarter of the time loses one shard in 64, which parity mends.
//
// The moments are a hash of the shard's name, so a new leader goes on where the last one stopped.
#pragma once

#include <optional>
#include <queue>

#include "link/plan/plan.h"
#include "link/send/sweep.h"

namespace weir {

class LastChance {
 public:
  // A span that leaves the window after `left` more of sending. Its copies are spread over the last
  // `length` of its stay, and those whose moment has passed count as sent.
  void add(Position span, uint32_t stripes, uint32_t stripe_shards, Duration left, Duration length);
  // The spans up to `position` are sent no more.
  void expire(Position position) { expired_ = std::max(expired_, position); }
  // How many of the kLastChanceCopies the link has room for.
  void set_copies(uint32_t copies) { copies_ = copies; }
  void earn(Duration elapsed) { sending_time_ += elapsed; }

  // Empty if no shard is due.
  std::optional<ShardName> next();

 private:
  struct Copy {
    Duration due{};
    ShardName shard;
    uint32_t number = 0;

    auto operator<=>(const Copy&) const = default;
  };

  std::priority_queue<Copy, std::vector<Copy>, std::greater<>> waiting_;
  Duration sending_time_{};
  Position expired_;
  uint32_t copies_ = 0;
};

}  // namespace weir
