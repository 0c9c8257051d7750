// Gives an Overlay the store's sealed spans, and turns the names of shards into orders for them.
// A span stays cut while it is in the window, so it is verified once, and not on every turn.
#pragma once

#include <map>

#include "link/format/cut_span.h"
#include "link/send/overlay.h"

namespace weir {

class SealedFeed {
 public:
  SealedFeed(const Plan& plan, const Overlay::Cursor& cursor) : plan_(plan), logic_(plan, cursor) {}

  // Takes the sealed spans of the window, oldest first. One that the store has repaired, or that
  // could not be read a while ago, is cut afresh.
  void take(const std::vector<SpanPtr>& window, Duration now);
  void expire(Position position);

  // Empty if there is nothing to send.
  PacketOrder next();
  PacketOrder next_last_chance();

  Overlay& logic() { return logic_; }
  const Overlay& logic() const { return logic_; }

 private:
  struct Cut {
    std::shared_ptr<CutSpan> span;
    Duration made_at{};
  };

  PacketOrder order_of(const std::vector<ShardName>& terms) const;

  const Plan& plan_;
  Overlay logic_;
  std::map<Position, Cut> cuts_;  // by their ends
};

}  // namespace weir
