// Turns what a replica has heard and what it lacks into a chain's state, progress and alarms.
#pragma once

#include <deque>

#include "office/cluster/report.h"
#include "office/lag/manifest_tracker.h"
#include "store/store.h"

namespace weir::office {

class Diagnosis {
 public:
  struct Facts {
    const Store& store;
    const ManifestTracker& hearing;
    const std::optional<Fork>& fork;
    std::optional<Position> filling_after;  // as the installer says
    Duration now{};
    uint64_t queued_bytes = 0;  // have crossed the diode, and wait in the office for this replica
  };

  Diagnosis(Duration silence, Duration now)
      : silence_(silence), started_(now), last_seen_(now), on_time_at_(now) {}

  // Call it several times a second: it also keeps the time that gaps have stood.
  ChainReport examine(const Facts& facts);
  bool is_long_silent(const ManifestTracker& hearing, Duration now) const;

 private:
  struct Sample {
    Duration time{};
    Duration missing{};
  };

  std::vector<Gap> gaps_of(const Facts& facts) const;
  void track(const std::vector<Gap>& gaps, const Facts& facts, bool silent);
  std::optional<ChainAlarm> halt_alarm(const std::vector<Gap>& gaps, const Facts& facts) const;
  CatchUp catch_up(const Facts& facts, bool moving) const;
  LinkReport link_report(const Facts& facts) const;

  Duration silence_;
  Duration started_;
  Duration last_seen_;
  Duration on_time_at_;  // when files last arrived as soon as promised
  std::vector<Range> resending_;
  // The first gap, and for how long files have come without any progress.
  Range first_gap_;
  Duration stood_for_{};
  Duration stopped_for_{};  // without its start moving
  Duration open_for_{};
  Duration missing_min_{};
  Duration missing_max_{};
  std::deque<Sample> samples_;
  uint64_t files_rebuilt_ = 0;
};

}  // namespace weir::office
