// When a plant's moments happened on the office's clock, over a link that carries nothing back.
//
// A file's delay is its arrival on the office's monotonic clock, less its log time, less a
// baseline: the least such difference seen, which stands for the configured transit. Wall clocks
// never enter that sum. They only vouch for a new baseline, which is needed whenever a monotonic
// clock breaks off: with each new sending session, and each start of this node.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace weir::office {

// One moment on one side's two clocks.
struct Instant {
  Duration monotonic{};
  int64_t wall_ns = 0;
};

// The plant's log time as one replica reckons it, less the transit.
struct PlantClock {
  uint64_t session = 0;
  Duration log_time{};
};

class LagEstimator {
 public:
  // `offset` is what `clock_offset` gave before this node restarted.
  LagEstimator(Duration transit, std::optional<Duration> offset)
      : transit_(transit), offset_(offset) {}

  // A file that is newer than all before it. `pick_up` is how long the plant sees files wait for
  // the diode.
  void heard(uint64_t session, Instant sent, Instant arrived, Duration pick_up = {});
  // Another replica's `clock_offset`, for one that has lost its own.
  void suggest_offset(std::optional<Duration> offset) { offset_ = offset_ ? offset_ : offset; }
  // Another replica's `plant_clock`, which came at `now`. It can make the lag known, or larger.
  void suggest_clock(const PlantClock& clock, Duration now);
  std::optional<PlantClock> plant_clock(Duration now) const;

  // The office's monotonic time at a plant moment no later than the last file, or why it is not
  // known.
  Result<Duration> office_time_of(Instant moment) const;

  // The office's wall clock less the plant's, as of the last file whose delay was known.
  std::optional<Duration> clock_offset() const { return offset_; }

 private:
  void begin_session(uint64_t session, Instant sent, Instant arrived);
  std::optional<Duration> vouched_delay(Instant sent, Instant arrived, Duration pick_up) const;
  bool may_be_a_replay(Duration difference) const;
  Duration wall_delay(Instant sent, Instant arrived) const;

  Duration transit_;
  std::optional<Duration> offset_;
  std::optional<uint64_t> session_;
  Duration first_log_time_{};
  Duration least_difference_{};
  Duration steady_since_{};                 // when least_difference_ last fell by much
  bool paced_ = false;                      // the least delay has come again, a while later
  std::optional<Duration> baseline_;        // once vouched for
  std::optional<Duration> peers_baseline_;  // the least, until there is one here
  // Log time omits the pause between leaders, so a baseline never falls from one to the next.
  std::optional<Duration> earlier_baseline_;
  Instant last_sent_;
  Instant last_arrived_;
};

}  // namespace weir::office
