// How a replica tells its lag, and the time that it is complete through. Both rest on the plant's
// signed heads and the replicas' own clocks, and on nothing that a gateway says.
#pragma once

#include "node/peer_clocks.h"
#include "office/cluster/chain_report.h"
#include "office/lag/manifest_tracker.h"
#include "office/replica/peer_progress.h"
#include "office/replica/saved_state.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class ChainClock {
 public:
  // The references are the replica's own members.
  struct Parts {
    Environment environment;
    const OfficeStore& store;
    const PeerProgress& peers;
    ManifestTracker& manifests;
  };

  ChainClock(Parts parts, std::string through_path);

  void follow(const SourceRecord& record);
  void hear_clocks();
  // `hears_nothing` is as in ReplicaReport.
  void heed_peers(bool hears_nothing);
  // Adds the time that `shown` gives to `report`, or the alarm that it is withheld.
  void report(SourceStatus shown, bool is_open, ChainReport& report);
  // A time that only heartbeats have brought is shown once it is saved.
  void remember(bool seldom);

  // By the median of the replicas' clocks.
  int64_t wall_ns() const;
  CompleteThrough::Caveat caveat() const;
  // The time that it has checked. It holds, though a read may withhold it for a later one.
  std::optional<int64_t> checked_ns() const;
  // As in ReplicaReport.
  std::optional<int64_t> given_ns() const;
  const std::optional<WithheldTime>& withheld() const { return withheld_; }
  bool has_long_withheld() const { return has_long_withheld_; }
  SourceStatus status(ChainState state, Position newest) const;
  // What `earlier` becomes for a read that ends at `last`.
  SourceStatus status_at(SourceStatus earlier, const Boundary& last,
                         std::optional<int64_t> through_ns) const;

 private:
  Duration now() const { return runtime_.now(); }

  Runtime& runtime_;
  const OfficeStore& store_;
  const PeerProgress& peers_;
  ManifestTracker& manifests_;
  PeerClocks clocks_;
  SavedState<CompleteThrough::Saved> saved_;
  Duration saved_at_{};
  std::optional<WithheldTime> withheld_;
  Duration time_shown_at_{};
  bool has_long_withheld_ = false;
};

}  // namespace weir::office
