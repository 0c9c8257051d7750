// The last step of a read at a plant, after which no node shows a row that it has left out.
//
// The node first hides all that its peers have noted as expired. It then takes its snapshot, and
// holds that back until their reports have the same notes. Only a read that comes just as a file
// expires has to wait. A third node that lags, or hears nothing, is waited for only briefly.
#pragma once

#include "plant/peer_reports.h"
#include "store/store.h"

namespace weir {

class RetentionRead {
 public:
  // The read began at `now`, which is `log_time` by the log.
  RetentionRead(Duration now, Duration log_time) : began_(now), log_time_(log_time) {}

  // Null until it may answer. The store must have heeded `reports`.
  SnapshotPtr advance(const Store& store, const PeerReports& reports, const NodeName& self,
                      Duration now);

 private:
  bool is_recent(const NodeReport* report, const NodeName& self) const;

  Duration began_;
  Duration log_time_;
  std::optional<std::vector<HiddenRows>> to_hide_;
  SnapshotPtr snapshot_;
  Duration taken_at_{};
  std::vector<HiddenRows> hidden_;  // by the snapshot
};

}  // namespace weir
