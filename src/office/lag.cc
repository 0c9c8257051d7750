#include "office/lag.h"

#include <algorithm>

namespace weir::office {
namespace {

// Two clocks that differ by less than this agree.
constexpr Duration kTolerance = 1s;
// A queue that drains, or a folder that is polled, keeps lowering the least delay.
constexpr Duration kSteadyFor = 3s;
// A replay comes all at once. Only a living plant shows the same delay again this much later.
constexpr Duration kPacedFor = 1s;
// An election, which log time omits, takes less than this.
constexpr Duration kFailoverMax = 3s;
// At first contact, a plant that seems up to this far behind may as well have a slow diode.
constexpr Duration kSteadyDelayMax = 30min;
// Quartz clocks drift apart by up to 50 parts in a million, so the baseline may rise that fast.
constexpr int64_t kDriftDivisor = 20'000;

// Wall clocks may hold anything, and sums of them must not overflow.
Duration wall_difference(int64_t later_ns, int64_t earlier_ns) {
  constexpr int64_t kLimit = int64_t{1} << 61;
  return Duration(std::clamp(later_ns, -kLimit, kLimit) - std::clamp(earlier_ns, -kLimit, kLimit));
}

}  // namespace

// Beyond the configured transit, if the wall clocks agree.
Duration LagEstimator::wall_delay(Instant sent, Instant arrived) const {
  return wall_difference(arrived.wall_ns, sent.wall_ns) - transit_;
}

void LagEstimator::begin_session(uint64_t session, Instant sent, Instant arrived) {
  if (baseline_) earlier_baseline_ = baseline_;
  baseline_.reset();
  peers_baseline_.reset();
  paced_ = false;
  session_ = session;
  first_log_time_ = sent.monotonic;
  least_difference_ = arrived.monotonic - sent.monotonic;
  steady_since_ = arrived.monotonic;
}

// An old file looks new to a wall clock that is behind by its age.
bool LagEstimator::may_be_a_replay(Duration difference) const {
  return !paced_ && !(earlier_baseline_ && difference - *earlier_baseline_ <= kFailoverMax);
}

// This file's delay beyond the configured transit, if there are grounds to believe it.
std::optional<Duration> LagEstimator::vouched_delay(Instant sent, Instant arrived,
                                                    Duration pick_up) const {
  const Duration difference = arrived.monotonic - sent.monotonic;
  if (may_be_a_replay(difference)) return std::nullopt;
  const Duration above_least = difference - least_difference_;
  const Duration by_wall = wall_delay(sent, arrived);
  const Duration expected = by_wall - offset_.value_or(0s);

  // The least delay is what the wall clocks say, with their known offset or with none.
  if (abs(expected - above_least) <= kTolerance || abs(by_wall - above_least) <= kTolerance) {
    return above_least;
  }
  if (earlier_baseline_) {
    const Duration at_most = difference - *earlier_baseline_;
    if (at_most - above_least <= kTolerance) return above_least;
    // The diode is slow, and the monotonic clocks bear that out.
    if (expected > above_least && abs(at_most - expected) <= 2 * kTolerance) return expected;
  }
  // The diode is slow to take files, and the plant bears that out.
  if (expected > above_least && expected - above_least <= pick_up + kTolerance) return expected;
  // Files that seem late may be late. Files that seem early, or hours late from the very first at
  // a steady rate, show a wrong clock.
  const bool clock_is_wrong = expected < above_least || (!offset_ && expected > kSteadyDelayMax);
  const bool steady =
      arrived.monotonic - steady_since_ >= kSteadyFor && above_least <= kTolerance + pick_up;
  if (clock_is_wrong && steady) return above_least;
  return std::nullopt;
}

void LagEstimator::heard(uint64_t session, Instant sent, Instant arrived, Duration pick_up) {
  if (session != session_) begin_session(session, sent, arrived);
  const Duration difference = arrived.monotonic - sent.monotonic;
  paced_ |= arrived.monotonic - steady_since_ >= kPacedFor &&
            abs(difference - least_difference_) <= kTolerance + pick_up;
  if (difference < least_difference_ - kTolerance / 4) steady_since_ = arrived.monotonic;
  least_difference_ = std::min(least_difference_, difference);

  if (baseline_) {
    const Duration drift = (arrived.monotonic - last_arrived_.monotonic) / kDriftDivisor;
    baseline_ = std::min(*baseline_ + drift, difference);
  } else if (const std::optional<Duration> delay = vouched_delay(sent, arrived, pick_up)) {
    baseline_ = difference - *delay;
    if (peers_baseline_ && *peers_baseline_ < *baseline_ - kTolerance) baseline_ = peers_baseline_;
  } else if (peers_baseline_ && arrived.monotonic - steady_since_ >= kPacedFor) {
    baseline_ = std::min(*peers_baseline_, least_difference_);  // of several reports by now
  }
  if (baseline_) offset_ = wall_delay(sent, arrived) - (difference - *baseline_);
  last_sent_ = sent;
  last_arrived_ = arrived;
}

// A peer that has listened for longer may have seen files cross sooner.
void LagEstimator::suggest_clock(const PlantClock& clock, Duration now) {
  if (clock.session != session_) return;
  const Duration theirs = now - clock.log_time;
  if (!baseline_) {
    peers_baseline_ = std::min(theirs, peers_baseline_.value_or(theirs));
  } else if (theirs < *baseline_ - kTolerance) {
    baseline_ = theirs;
  }
}

std::optional<PlantClock> LagEstimator::plant_clock(Duration now) const {
  if (!session_ || !baseline_) return std::nullopt;
  return PlantClock{*session_, now - *baseline_};
}

Result<Duration> LagEstimator::office_time_of(Instant moment) const {
  if (!session_) return unavailable("nothing new has been heard from the plant");
  if (!baseline_ && !paced_) return unavailable("files have yet to come at a steady pace");
  if (!baseline_) {
    const Duration late = wall_delay(last_sent_, last_arrived_) - offset_.value_or(0s);
    return unavailable("files seem {} {}, which may be the diode or a wall clock",
                       format_duration(round<std::chrono::seconds>(abs(late))),
                       late > 0s ? "late" : "early");
  }
  // Before this session was first heard, the plant may have stood still for any time.
  const Duration by_log = last_sent_.monotonic - moment.monotonic;
  const Duration by_wall = wall_difference(last_sent_.wall_ns, moment.wall_ns);
  if (moment.monotonic < first_log_time_ && abs(by_wall - by_log) > kTolerance + by_log / 50) {
    return unavailable("the plant was down, or its clock stepped, since the last data held");
  }
  return moment.monotonic + *baseline_ - transit_;
}

}  // namespace weir::office
