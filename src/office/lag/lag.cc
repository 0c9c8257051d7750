#include "office/lag/lag.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

constexpr Duration kTolerance = kLagTolerance;
// A queue that drains, or a folder that is polled, keeps lowering the least delay.
constexpr Duration kSteadyFor = 3s;
// A replay comes all at once. Only a living plant shows the same delay again this much later.
constexpr Duration kPacedFor = 1s;
// An election, which log time omits, takes less than this.
constexpr Duration kFailoverMax = 3s;
// At first contact, a plant that seems up to this far behind may as well have a slow diode.
constexpr Duration kSteadyDelayMax = 30min;
// Quartz clocks drift apart by up to 50 parts in a million, so the baseline may move that fast.
constexpr int64_t kDriftDivisor = 20'000;
// That is 30 ms in this time, and the least delay of so many files varies by less.
constexpr Duration kDriftWindow = 10min;
constexpr size_t kPastSessionsMax = 32;

// Wall clocks may hold anything, and sums of them must not overflow.
Duration wall_difference(int64_t later_ns, int64_t earlier_ns) {
  constexpr int64_t kLimit = (int64_t{1} << 61) + (int64_t{1} << 59);  // in 2061
  return Duration(std::clamp<int64_t>(later_ns, 0, kLimit) -
                  std::clamp<int64_t>(earlier_ns, 0, kLimit));
}

// How far one side's wall clock has gained on its monotonic one.
Duration step_between(Instant earlier, Instant later) {
  return wall_difference(later.wall_ns, earlier.wall_ns) - (later.monotonic - earlier.monotonic);
}

bool agree(Duration one, Duration other) { return abs(one - other) <= kTolerance; }

// A pause of the plant's that is too short to matter for data of this age.
Duration negligible_pause(Duration age) { return kTolerance + age / 50; }

Shift plus(Shift shift, Duration change) { return shift ? Shift(*shift + change) : shift; }

}  // namespace

void LagEstimator::Baseline::move_to(Duration other) {
  shift = plus(shift, other - difference);
  difference = other;
}

LagEstimator::LagEstimator(Duration transit, const LagMemory& memory)
    : transit_(transit), offset_(memory.clock_offset) {
  if (memory.anchor && memory.anchor->transit == transit) anchor_ = memory.anchor;
}

// Beyond the configured transit, if the wall clocks agree.
Duration LagEstimator::wall_delay(Instant sent, Instant arrived) const {
  return wall_difference(arrived.wall_ns, sent.wall_ns) - transit_;
}

// The same, if they are as far apart as they were. Within a session, log time shows the plant's
// steps.
Duration LagEstimator::expected_delay(Instant sent, Instant arrived) const {
  const bool same_session = anchor_ && anchor_->session == session_.id;
  return wall_delay(sent, arrived) - offset_.value_or(0s) +
         (same_session ? step_between(anchor_->sent, sent) : 0s);
}

void LagEstimator::begin_session(uint64_t id, Instant sent, Instant arrived) {
  if (session_.baseline) {
    earlier_ = session_.baseline;
    past_differences_[session_.unbroken_from()] = earlier_->difference;
    if (past_differences_.size() > kPastSessionsMax) {
      past_differences_.erase(past_differences_.begin());
    }
  }
  const Duration difference = arrived.monotonic - sent.monotonic;
  session_ = {.id = id,
              .first_log_time = sent.monotonic,
              .least_difference = difference,
              .steady_difference = difference,
              .steady_since = arrived.monotonic,
              .even_since = arrived.monotonic};
  window_ = {arrived.monotonic, difference, difference};
}

// For an anchor that was taken on the monotonic clock that still runs.
void LagEstimator::resume(const Anchor& anchor) {
  const Duration difference = anchor.arrived.monotonic - anchor.sent.monotonic;
  earlier_ = {difference - anchor.delay, anchor.shift};
  past_differences_[anchor.sent.monotonic] = earlier_->difference;
  if (anchor.session != session_.id) return;
  session_.baseline = earlier_;
  window_ = {anchor.arrived.monotonic, difference, difference};
}

// If there are grounds to believe one.
auto LagEstimator::vouched_baseline(Instant sent, Instant arrived, Duration pick_up) const
    -> std::optional<Baseline> {
  const Duration difference = arrived.monotonic - sent.monotonic;
  // The delay and the pause between the leaders together.
  const Duration at_most = earlier_ ? difference - earlier_->difference : Duration::max();
  const Duration above_least = difference - session_.least_difference;
  const Duration expected = expected_delay(sent, arrived);
  const bool after_election =
      earlier_ && anchor_ && delay_holds_ && abs(at_most - anchor_->delay) <= kFailoverMax;
  // The wall clocks say that the diode is slow, and log time or the last delay bears that out.
  const bool slow = earlier_ && expected - above_least > kTolerance;
  const bool slow_by_log_time = slow && abs(at_most - expected) <= 2 * kTolerance;
  const bool slow_as_before =
      slow && anchor_ && expected <= at_most && agree(expected, anchor_->delay);
  // An old file looks new to a wall clock that is behind by its age.
  if (!session_.paced && at_most > kFailoverMax && !slow_by_log_time) return std::nullopt;
  // So does a queue, at one moment while it drains.
  const Duration steady_for = arrived.monotonic - session_.steady_since;
  if (!offset_ && steady_for < kPacedFor) return std::nullopt;

  const auto by_wall_clocks = [&](Duration delay) {
    return Baseline{difference - delay, plus(anchor_ ? anchor_->shift : Shift(), expected - delay)};
  };
  const auto by_log_time = [&](Duration delay) {
    Baseline baseline = *earlier_;
    baseline.move_to(difference - delay);
    return baseline;
  };
  if (agree(expected, above_least)) return by_wall_clocks(above_least);
  if (at_most - above_least <= kTolerance) return by_log_time(above_least);
  // Or the plant sees files wait that long.
  if (slow_by_log_time || slow_as_before ||
      (expected > above_least && expected - above_least <= pick_up + kTolerance)) {
    return by_wall_clocks(expected);
  }
  // The new leader has another clock, and the diode is as slow as it was.
  if (after_election) return by_log_time(std::clamp(anchor_->delay, above_least, at_most));
  // A clock has been set right.
  const Baseline least{session_.least_difference};
  if (agree(wall_delay(sent, arrived), above_least) && steady_for >= kPacedFor) return least;
  // Files that seem late may be late. Files that seem early, or hours late from the very first at
  // a steady rate, show a wrong clock.
  const bool clock_is_wrong = expected < above_least || (!offset_ && expected > kSteadyDelayMax);
  // Against what it has measured before, it takes more to blame a clock.
  const Duration held_for = anchor_ ? arrived.monotonic - session_.even_since : steady_for;
  const bool steady = held_for >= kSteadyFor && above_least <= kTolerance + pick_up;
  return clock_is_wrong && steady ? std::optional(least) : std::nullopt;
}

// While every file is late, the baseline moves only as the least of them does. Otherwise the
// allowance for drift would swallow a lasting delay.
void LagEstimator::follow_drift(Baseline& baseline, Duration difference, Duration now) {
  if (now - window_.began >= kDriftWindow) {
    const Duration most = (now - window_.began) / kDriftDivisor;
    const bool on_time = agree(window_.least, baseline.difference);
    baseline.move_to(
        baseline.difference +
        (on_time ? most : std::clamp(window_.least - window_.least_before, -most, most)));
    window_ = {now, difference, window_.least};
  }
  window_.least = std::min(window_.least, difference);
  baseline.move_to(std::min({baseline.difference, difference, window_.least}));
}

// A plant that is resumed seems late by the time that it stood still, and its wall clock is then
// set ahead by as much. A diode that slows by just what a clock goes wrong by looks the same, so
// the lag is a lower bound for the rest of the session.
void LagEstimator::notice_suspend(const Baseline& baseline, Instant sent, Instant arrived) {
  const Duration delay = arrived.monotonic - sent.monotonic - baseline.difference;
  std::optional<Leap>& leap = session_.leap;
  if (!leap) {
    if (!anchor_ || anchor_->session != session_.id) return;
    leap = {*anchor_, sent.monotonic, delay, arrived.monotonic};
  }
  const Duration length = step_between(leap->before.sent, sent);
  if (length <= kFailoverMax || delay < length - kTolerance) return leap.reset();
  if (delay < leap->steady_delay - kTolerance / 4) {
    leap->steady_delay = delay;
    leap->steady_since = arrived.monotonic;
  }
  const Duration rest = delay - length;
  if (arrived.monotonic - leap->steady_since >= kSteadyFor && agree(delay, leap->steady_delay) &&
      (agree(rest, 0s) || agree(rest, leap->before.delay))) {
    allow_for({session_.suspended.length + length, leap->seen_at});
  }
}

void LagEstimator::allow_for(Suspended suspended) {
  const Duration more = suspended.length - session_.suspended.length;
  session_.suspended = suspended;
  session_.leap.reset();
  session_.peers.reset();
  if (session_.baseline) session_.baseline->move_to(session_.baseline->difference + more);
  window_.least += more;
  window_.least_before += more;
  unsure_before_ = std::max(unsure_before_, suspended.before);
}

void LagEstimator::mark(Baseline& baseline, Instant sent, Instant arrived) {
  const Duration delay = arrived.monotonic - sent.monotonic - baseline.difference;
  offset_ = wall_delay(sent, arrived) - delay;
  if (agree(*offset_, 0s)) baseline.shift = offset_;
  anchor_ = {session_.id, sent, arrived, transit_, delay, baseline.shift};
  if (sample_ && arrived.monotonic - sample_->arrived.monotonic < kSteadyFor) {
    delay_holds_ &= agree(delay, sample_->delay);
    return;
  }
  delay_holds_ = sample_ && agree(delay, sample_->delay);
  sample_ = anchor_;
}

void LagEstimator::heard(uint64_t session, Instant sent, Instant arrived, Duration pick_up) {
  if (!heard_ || session != session_.id) begin_session(session, sent, arrived);
  // A boot would have parted the office's two clocks.
  if (!std::exchange(heard_, true) && anchor_ &&
      abs(step_between(anchor_->arrived, arrived)) <= kTolerance / 4) {
    resume(*anchor_);
  }
  const Duration difference = arrived.monotonic - sent.monotonic;
  if (difference < session_.steady_difference - kTolerance / 4) {
    session_.steady_difference = difference;
    session_.steady_since = arrived.monotonic;
  }
  session_.least_difference = std::min(session_.least_difference, difference);
  // A queue that drains in spurts comes back to its least delay, but does not stay there.
  const bool is_even = difference - session_.least_difference <= kTolerance + pick_up;
  session_.even_since =
      std::max(is_even ? session_.even_since : arrived.monotonic, session_.steady_since);
  const bool settled = arrived.monotonic - session_.steady_since >= kPacedFor;
  session_.paced |= settled && is_even;

  std::optional<Baseline>& baseline = session_.baseline;
  const std::optional<Baseline>& peers = session_.peers;
  if (!baseline) {
    baseline = vouched_baseline(sent, arrived, pick_up);
    // Theirs is the least of several reports by now.
    if (peers && (baseline ? peers->difference < baseline->difference - kTolerance : settled)) {
      baseline = peers;
    }
  }
  if (baseline) {
    notice_suspend(*baseline, sent, arrived);
    follow_drift(*baseline, difference, arrived.monotonic);
    mark(*baseline, sent, arrived);
  }
  last_sent_ = sent;
  last_arrived_ = arrived;
}

// A peer that has listened for longer may have seen files cross sooner, or the clocks agree.
void LagEstimator::suggest_clock(const PlantClock& clock, Duration now) {
  if (!heard_ || clock.session != session_.id) return;
  const Duration unseen = clock.suspended.length - session_.suspended.length;
  if (unseen < -kTolerance) return;
  if (unseen > kTolerance) allow_for(clock.suspended);
  const Baseline theirs{now - clock.log_time, clock.shift};
  std::optional<Baseline>& own = session_.baseline;
  if (!own) {
    if (!session_.peers || theirs.difference < session_.peers->difference) session_.peers = theirs;
  } else if (theirs.difference < own->difference - kTolerance) {
    own = theirs;
  } else if (!own->shift && agree(own->difference, theirs.difference)) {
    own->shift = plus(theirs.shift, own->difference - theirs.difference);
  }
}

std::optional<PlantClock> LagEstimator::plant_clock(Duration now) const {
  const std::optional<Baseline>& baseline = session_.baseline;
  if (!baseline) return std::nullopt;
  return PlantClock{session_.id, now - baseline->difference, baseline->shift, session_.suspended};
}

LagBasis LagEstimator::basis() const {
  const Shift shift = session_.baseline ? session_.baseline->shift : Shift();
  const bool confirmed = shift && agree(*shift, 0s) && session_.suspended.length == 0s;
  return confirmed ? LagBasis::clocks : LagBasis::least_delay;
}

Duration LagEstimator::delay() const {
  return last_arrived_.monotonic - last_sent_.monotonic -
         (session_.baseline ? session_.baseline->difference : session_.least_difference);
}

Duration LagEstimator::delay_at_most() const {
  if (session_.baseline) return delay();
  if (!earlier_) return std::max(delay(), borrowed_delay());
  return std::max(delay(), last_arrived_.monotonic - last_sent_.monotonic - earlier_->difference);
}

// For a replica that has measured nothing since its machine was booted.
Duration LagEstimator::borrowed_delay() const {
  const Duration difference = last_arrived_.monotonic - last_sent_.monotonic;
  Duration most = session_.peers ? difference - session_.peers->difference : 0s;
  // Another leader may have another clock, and a queue that drains keeps no steady pace.
  if (offset_ && (!session_.paced || (anchor_ && anchor_->session == session_.id)))
    most = std::max(most, expected_delay(last_sent_, last_arrived_));
  // These two need no clock of the plant's, but count its pauses too. Peers end theirs by telling
  // of a new baseline. The saved one has to end by itself.
  if (peers_difference_) most = std::max(most, difference - *peers_difference_);
  if (!anchor_ || last_arrived_.monotonic - session_.even_since >= kSteadyFor) return most;
  const Duration since = wall_difference(last_arrived_.wall_ns, anchor_->arrived.wall_ns);
  return std::max(most, anchor_->delay + since - (last_sent_.monotonic - anchor_->sent.monotonic));
}

// Before this session was first heard, the plant may have stood still for any time.
bool LagEstimator::seems_interrupted_since(Instant moment) const {
  const Duration by_log = last_sent_.monotonic - moment.monotonic;
  return moment.monotonic < session_.first_log_time &&
         abs(step_between(moment, last_sent_)) > negligible_pause(by_log);
}

// Log time omits the pause before an election, and a clock that was set back hides it from the
// plant's wall time too. Only this machine's own clock can show that it was short: the baseline has
// risen by all such pauses since one that held at `log_time`, or before.
bool LagEstimator::may_hide_outage_since(Duration log_time) const {
  if (log_time >= session_.unbroken_from()) return false;
  const auto later = past_differences_.upper_bound(log_time);
  return later == past_differences_.begin() ||
         session_.baseline->difference - std::prev(later)->second >
             negligible_pause(last_sent_.monotonic - log_time);
}

void LagEstimator::still_held_at(Instant moment) {
  if (seems_interrupted_since(moment)) {
    unsure_before_ = std::max(unsure_before_, session_.first_log_time);
  }
}

Result<Duration> LagEstimator::office_time_of(Instant moment) const {
  if (!heard_) return unavailable("nothing new has been heard from the plant");
  if (!session_.baseline) {
    if (!session_.paced) return unavailable("files have yet to come at a steady pace");
    const Duration late = expected_delay(last_sent_, last_arrived_);
    return unavailable("files seem {} {}, which may be the diode or a wall clock",
                       format_duration(round<std::chrono::seconds>(abs(late))),
                       late > 0s ? "late" : "early");
  }
  if (moment.monotonic < unsure_before_ || seems_interrupted_since(moment)) {
    return unavailable("the plant was down, or its clock stepped, since the last data held");
  }
  if (may_hide_outage_since(moment.monotonic)) {
    return unavailable(
        "the plant has had an election since the last data held, and may have been down");
  }
  // All the pauses since are counted in, although some may have come before the moment.
  Duration difference = session_.baseline->difference;
  if (moment.monotonic < session_.unbroken_from()) {
    difference =
        std::min(difference, std::prev(past_differences_.upper_bound(moment.monotonic))->second);
  }
  return moment.monotonic + difference - transit_;
}

std::optional<int64_t> LagEstimator::office_wall_ns_of(Instant moment) const {
  if (!anchor_) return std::nullopt;
  const Duration age = anchor_->sent.monotonic - moment.monotonic + anchor_->delay + transit_;
  return add_saturating(anchor_->arrived.wall_ns, -age.count());
}

}  // namespace weir::office
