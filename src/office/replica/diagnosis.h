// Turns what a replica has heard and what it lacks into a chain's state, progress and alarms.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/lag/manifest_tracker.h"
#include "office/replica/catch_up_meter.h"
#include "office/replica/gateway_watch.h"
#include "store/store.h"

namespace weir::office {

// A tagged record. It takes long to find out that a gap is overdue, so a restart must not forget
// it.
struct Halt {
  Position shown;
  Position applied;
  ChainAlarm alarm;
};

class Diagnosis {
 public:
  struct Facts {
    const Store& store;
    const ManifestTracker& hearing;
    const std::optional<Fork>& fork;
    Supply supply;
    const GatewayWatch& gateways;
    Duration now{};
    int64_t wall_ns = 0;
    uint64_t installed_bytes = 0;  // these three are as the inlet says
    Duration filled_at{};
    bool is_gap_offered = false;
    bool peer_is_ahead = false;
    bool copies_later = false;             // it is the third copy (replica/third_copy.h)
    std::optional<ChainAlarm> peers_halt;  // of a peer that has halted where this replica stands
    double peers_progress = 0;  // the greatest share of a catch-up that a peer reports as done

    bool awaits_peers() const { return peer_is_ahead || copies_later; }
  };

  Diagnosis(Duration silence, Duration now, std::optional<Halt> earlier = {})
      : silence_(silence),
        started_(now),
        last_seen_(now),
        on_time_at_(now),
        none_waited_at_(now),
        lag_known_at_(now),
        inherited_(earlier),
        halt_(std::move(earlier)) {}

  // Call it several times a second: it also keeps the time that gaps have stood.
  ChainReport examine(const Facts& facts);
  bool is_long_silent(const ManifestTracker& hearing, Duration now) const;
  const std::optional<Halt>& halt() const { return halt_; }

 private:
  // Of the catch-up under way. It begins anew after each silence or halt.
  struct Progress {
    CatchUpMeter meter;
    std::optional<Duration> outage;        // how old the oldest gap was at its start
    std::optional<Duration> backlog_time;  // if the plant is sending these spans for the first time
    uint64_t backlog_bytes = 0;
  };

  Duration silence_max(const ManifestTracker& hearing) const;
  std::vector<Gap> gaps_of(const Facts& facts) const;
  void track(const std::vector<Gap>& gaps, const Facts& facts, bool silent);
  std::optional<ChainAlarm> halt_alarm(const std::vector<Gap>& gaps, const Facts& facts) const;
  void judge_halt(const std::vector<Gap>& gaps, const Facts& facts);
  CatchUp catch_up(const std::vector<Gap>& gaps, const Facts& facts, bool moving);
  std::optional<Duration> link_time(const Gap& first, const Manifest& manifest);
  LinkReport link_report(const Facts& facts) const;

  Duration silence_;
  Duration started_;
  Duration last_seen_;
  Duration on_time_at_;      // when files last arrived as soon as promised
  Duration none_waited_at_;  // when no gateway last had spans for this office
  Duration lag_known_at_;    // or was unknown for a reason that shows otherwise
  // Of an earlier run, or of a peer. It stands until the chain moves on, or a resend begins.
  std::optional<Halt> inherited_;
  std::optional<Halt> halt_;
  std::vector<Range> resending_;
  Duration not_resent_at_{};  // when the first gap last had no resend
  // How long that resend had run when it last moved on, or helped. Empty until it has helped.
  std::optional<Duration> resent_for_;
  // The first gap, and for how long files have come without any progress.
  Range first_gap_;
  Duration stood_for_{};
  // The catch-up that the plant has stated in that time. A new leader states too short a one at
  // first.
  Duration longest_stated_{};
  Duration stopped_for_{};  // without its start moving
  Duration open_for_{};     // with any gap at all, since the last resend
  Duration missing_min_{};
  Progress progress_;
  uint64_t files_rebuilt_ = 0;
};

}  // namespace weir::office
