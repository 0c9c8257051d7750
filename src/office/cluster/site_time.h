// The time by the clocks of the office's nodes, and the tokens that have expired by it.
#pragma once

#include "base/runtime.h"
#include "node/expiry_watch.h"
#include "node/peer_clocks.h"
#include "office/cluster/directory.h"

namespace weir::office {

class SiteTime {
 public:
  // Both must outlive this.
  SiteTime(Runtime& runtime, const Directory& directory)
      : runtime_(runtime), directory_(directory) {}

  // `listener` gets the latest time that it may be, whenever the clocks are read.
  void watch(std::function<void(int64_t)> listener) { listener_ = std::move(listener); }
  void hear(const NodeName& node, int64_t wall_ns);
  // The expiries that are now to be noted, as changes to `access`. Call it every tick.
  Access expiries_of(const Access& access);

 private:
  std::optional<TimeRange> read();

  Runtime& runtime_;
  const Directory& directory_;
  std::function<void(int64_t)> listener_ = [](int64_t) {};
  PeerClocks clocks_;
  ExpiryWatch watch_;
};

}  // namespace weir::office
