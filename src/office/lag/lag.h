// When a plant's moments happened on the office's clock, over a link that carries nothing back.
//
// A file's delay is its arrival on the office's monotonic clock, less its log time, less a
// baseline: the least such difference seen, which stands for the configured transit. Wall clocks
// never enter that sum. They only vouch for a new baseline, which is needed whenever a monotonic
// clock breaks off: with each new sending session, each boot of this machine, and each suspend of
// the plant's.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace weir::office {

// Two clocks that differ by less than this agree.
inline constexpr Duration kLagTolerance = 1s;

// One moment on one side's two clocks.
struct Instant {
  Duration monotonic{};
  int64_t wall_ns = 0;
};

// An operator's word that the clocks of both sides are right, whatever time has been given.
struct ClockAcceptance {
  uint64_t count = 0;           // how often it has been given
  uint64_t rulings_before = 0;  // the last time, of those that chose another history
  int64_t wall_ns = 0;          // the office's, then
};

// What a lag rests on, from better to worse.
enum class LagBasis : uint8_t {
  clocks,       // the two wall clocks have agreed with the baseline
  least_delay,  // nothing has, so a delay that was always there would not show
};

// How far a baseline has moved since the wall clocks agreed with it. Empty if they never did.
using Shift = std::optional<Duration>;

// How long the plant is taken to have been suspended within one session, which log time omits.
struct Suspended {
  Duration length{};
  Duration before{};  // a log time by which all of it was over
};

// The plant's log time as one replica reckons it, less the transit.
struct PlantClock {
  uint64_t session = 0;
  Duration log_time{};
  Shift shift;
  Suspended suspended;
  // Of the newest file that the replica has heard in that session. ManifestTracker fills them in.
  uint64_t counter = 0;
  Duration silent_for{};
  uint32_t link = 0;
};

// A file whose delay was known.
struct Anchor {
  uint64_t session = 0;
  Instant sent;
  Instant arrived;
  Duration transit{};
  Duration delay{};  // beyond the transit
  Shift shift;
};

// What is worth keeping through a restart.
struct LagMemory {
  // The office's wall clock less the plant's, as of the anchor.
  std::optional<Duration> clock_offset;
  std::optional<Anchor> anchor;  // the last
};

class LagEstimator {
 public:
  LagEstimator(Duration transit, const LagMemory& memory);

  // A file that is newer than all before it. `pick_up` is how long the plant sees files wait for
  // the diode.
  void heard(uint64_t session, Instant sent, Instant arrived, Duration pick_up = {});
  // After `heard`: the log time at which that file's sender was elected.
  void leads_since(Duration log_time) { session_.elected_at = log_time; }
  // Another replica's `clock_offset`, for one that has lost its own.
  void suggest_offset(std::optional<Duration> offset) { offset_ = offset_ ? offset_ : offset; }
  // Another replica's `plant_clock`, which came at `now`. It can make the lag known, or larger,
  // or tell of a suspend.
  void suggest_clock(const PlantClock& clock, Duration now);
  // The same, of any session of this history. It only bounds the delay.
  void borrow_clock(const PlantClock& clock, Duration now) {
    peers_difference_ = now - clock.log_time;
  }
  std::optional<PlantClock> plant_clock(Duration now) const;

  // After each file, with the moment that the data ends at. An outage since then is remembered,
  // for a later leader's slow clock could hide it.
  void still_held_at(Instant moment);
  // The office's monotonic time at a plant moment no later than the last file, or why it is not
  // known.
  Result<Duration> office_time_of(Instant moment) const;
  // The same on the office's wall clock as it was at the last file, whatever the plant's showed.
  std::optional<int64_t> office_wall_ns_of(Instant moment) const;
  LagBasis basis() const;
  // The last file's, beyond the transit. With no baseline, how much it has grown in this session.
  Duration delay() const;
  // The same, but with no baseline it goes by the last leader's, and so includes the pause between.
  // Without that too, it goes by its peers and by what it has saved.
  Duration delay_at_most() const;

  LagMemory memory() const { return {offset_, anchor_}; }

 private:
  struct Baseline {
    Duration difference{};
    Shift shift;

    void move_to(Duration other);
  };

  // The plant's wall clock has leapt ahead, and files have been at least that late ever since.
  struct Leap {
    Anchor before;
    Duration seen_at{};  // a log time
    Duration steady_delay{};
    Duration steady_since{};
  };

  // What the files of one sending session have shown.
  struct Session {
    uint64_t id = 0;
    Duration first_log_time{};
    Duration elected_at = Duration::min();  // a log time
    Duration least_difference{};
    Duration steady_difference{};  // the least, when it last fell by much
    Duration steady_since{};
    Duration even_since{};  // from then on, each file has come with about the least delay
    bool paced = false;     // the least delay has come again, a while later
    std::optional<Baseline> baseline;  // once vouched for
    std::optional<Baseline> peers;     // the least of theirs
    std::optional<Leap> leap;
    Suspended suspended;

    // Log time has run without a pause from here on.
    Duration unbroken_from() const { return std::min(first_log_time, elected_at + 1ns); }
  };

  // The least difference in a stretch of time, and in the stretch before.
  struct Window {
    Duration began{};
    Duration least{};
    Duration least_before{};
  };

  void begin_session(uint64_t id, Instant sent, Instant arrived);
  void resume(const Anchor& anchor);
  std::optional<Baseline> vouched_baseline(Instant sent, Instant arrived, Duration pick_up) const;
  void follow_drift(Baseline& baseline, Duration difference, Duration now);
  void notice_suspend(const Baseline& baseline, Instant sent, Instant arrived);
  void allow_for(Suspended suspended);
  void mark(Baseline& baseline, Instant sent, Instant arrived);
  Duration borrowed_delay() const;
  bool seems_interrupted_since(Instant moment) const;
  bool may_hide_outage_since(Duration log_time) const;
  Duration wall_delay(Instant sent, Instant arrived) const;
  Duration expected_delay(Instant sent, Instant arrived) const;

  Duration transit_;
  std::optional<Duration> offset_;
  std::optional<Anchor> anchor_;
  Session session_;
  bool heard_ = false;
  // Log time omits the pause between leaders, so a baseline never falls from one to the next.
  std::optional<Baseline> earlier_;
  std::optional<Duration> peers_difference_;  // of the last clock that was borrowed
  // The baselines of the last few sessions, each by the log time from which it held.
  std::map<Duration, Duration> past_differences_;
  Window window_;
  // An anchor of a few seconds before the last, and whether the delay has held since the one
  // before that.
  std::optional<Anchor> sample_;
  bool delay_holds_ = false;
  Duration unsure_before_ = Duration::min();  // a log time
  Instant last_sent_;
  Instant last_arrived_;
};

}  // namespace weir::office
