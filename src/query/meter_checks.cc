#include "query/meter_checks.h"

#include <algorithm>

#include "query/meter_pauses.h"

namespace weir {
namespace {

// A meter that is otherwise idle may creep by this many of its last digit.
constexpr int kCreep = 10;
// A glitch may last for any time, but not count like a meter: that would be a temporary one.
constexpr size_t kGlitchStretchesMax = 8;
constexpr size_t kGlitchRisesMax = 3;
// If a step is a smaller share of the modulus, a catch-up hardly ever lands within one of its
// start.
constexpr double kTurnShareMin = 0.01;
// A step that has this share of the load before it was not cut short.
constexpr double kWholeStepShare = 0.8;
// A step that is this many times as long as the one before lacks a reading.
constexpr double kLongStepRatio = 1.5;

// Readings `first` to `last`, without a break between them.
struct Stretch {
  size_t first = 0;
  size_t last = 0;
  uint64_t weight = 0;  // its readings that are not zero
  size_t rises = 0;

  void absorb(const Stretch& other) {
    first = std::min(first, other.first);
    last = std::max(last, other.last);
    weight += other.weight;
    rises += other.rises;
  }
};

class Checker {
 public:
  Checker(std::span<Reading> all, std::span<const Exchange> exchanges, const Metering& metering,
          const EnergyLimit& limit, uint64_t fraction)
      : limit_(limit),
        exchanges_(exchanges),
        modulus_(Amount{metering.modulus} * fraction),
        unit_(Amount{metering.scale} * fraction) {
    const bool whole = std::ranges::all_of(
        all, [&](const Reading& reading) { return unit_ == 1 || reading.value % unit_ == 0; });
    creep_ = kCreep * (whole ? unit_ : std::max<Amount>(unit_ / 1000, 1));
    load_ = learn_load(all, exchanges, unit_, modulus_);
    for (Reading& reading : all) readings_.push_back(&reading);
  }

  void run() {
    drop_stray_zeros();
    drop_glitches();
    const std::vector<Stretch> stretches = cut();
    for (size_t at = 1; at < readings_.size(); ++at) {
      if (value(at) < value(at - 1)) readings_[at]->flags = kRollover;
    }
    for (size_t next = 1; next < stretches.size(); ++next) name_break(stretches[next].first);
    for (const Exchange& exchange : exchanges_) place(exchange, stretches);
    for (size_t next = 1; next < stretches.size(); ++next) {
      doubt_around(stretches[next - 1], stretches[next]);
    }
    if (!stretches.empty()) doubt_last_stretch(stretches);
    for (const Stretch& stretch : stretches) doubt_filler(stretch);
    doubt_pauses(stretches);
    for (size_t at = 1; at < readings_.size() && modulus_ != 0; ++at) {
      if (may_hide_turn(at)) doubt_step(at, kTurn);
    }
  }

 private:
  Amount value(size_t at) const { return readings_[at]->value; }

  double rise_max(const Reading& from, const Reading& to) const {
    if (limit_.is_stated()) return limit_.between(from.time_ns, to.time_ns);
    return std::max({load_.rise_max(from, to, load_.ratio), static_cast<double>(creep_),
                     to.may_catch_up ? load_.catch_up_max : 0});
  }

  bool continues(const Reading& from, const Reading& to) const {
    const Amount rise = to.value - from.value + (wraps(from, to, modulus_) ? modulus_ : 0);
    return rise >= 0 && static_cast<double>(rise) <= rise_max(from, to);
  }

  // Whether the step to this reading had time for a whole turn more than it shows.
  bool may_hide_turn(size_t at) const {
    const Reading& from = *readings_[at - 1];
    const Reading& to = *readings_[at];
    // A meter that was seen to stand still at this very value has not been round to it again.
    if (from.value == to.value && (to.count > 1 || (at > 1 && value(at - 2) == to.value) ||
                                   (at + 1 < readings_.size() && value(at + 1) == to.value))) {
      return false;
    }
    // A frozen value was last true when the standstill began.
    size_t known = at - 1;
    while (readings_[known]->may_lag && !to.may_lag) --known;
    const Reading& since = *readings_[known];
    // A month's `energy_max` may be several turns, which no meter makes between any two readings.
    const double likely =
        std::max(load_.rise_max(since, to, kPeakRatio), limit_.evenly(elapsed_ns(since, to)));
    return static_cast<double>(rise_between(from, to, modulus_) + modulus_) <=
           std::min(likely, rise_max(since, to));
  }

  void ignore_between(size_t from, size_t to) {
    for (size_t at = from + 1; at < to; ++at) {
      readings_[at]->flags = value(at) == 0 ? kStrayZero : kGlitch;
    }
  }

  void forget_ignored() {
    std::erase_if(readings_, [](const Reading* reading) { return reading->flags != 0; });
  }

  // Zero is the commonest glitch, so it takes less to show one up: the meter goes on from where it
  // was, and could hardly have come so far again after a reset. If it could have rolled over by the
  // first zero, a reset there would give the same amount.
  void drop_stray_zeros() {
    for (size_t from = 0, to = 1; to < readings_.size(); ++to) {
      if (value(to) == 0 && value(from) > 0) continue;
      const Reading& before = *readings_[from];
      const Reading& after = *readings_[to];
      if (to > from + 1 && continues(before, after) &&
          ((wraps(before, after, modulus_) && continues(before, *readings_[from + 1])) ||
           static_cast<double>(after.value) > 2 * load_.at_peak(*readings_[to - 1], after))) {
        ignore_between(from, to);
      }
      from = to;
    }
    forget_ignored();
  }

  std::vector<Stretch> cut() const {
    std::vector<Stretch> stretches;
    for (size_t at = 0; at < readings_.size(); ++at) {
      const Reading& reading = *readings_[at];
      const Stretch one{at, at, reading.value != 0 ? reading.count : 0};
      const bool falls_to_zero = at > 0 && reading.value == 0 && value(at - 1) > 0;
      if (at == 0 || falls_to_zero || !continues(*readings_[at - 1], reading)) {
        stretches.push_back(one);
      } else {
        stretches.back().absorb(one);
        stretches.back().rises += reading.value != value(at - 1) ? 1 : 0;
      }
    }
    return stretches;
  }

  // The shortest go first, since good readings between two glitches look like a glitch too.
  void drop_glitches() {
    std::vector<Stretch> stretches = cut();
    const auto heaviest = std::ranges::max_element(stretches, {}, &Stretch::weight);
    const uint64_t weight_max = stretches.empty() ? 0 : heaviest->weight;
    for (uint64_t weight = 0; stretches.size() > 2 && weight <= 2 * weight_max;
         weight = std::max<uint64_t>(2 * weight, 1)) {
      std::vector<Stretch> kept;
      for (const Stretch& next : stretches) {
        if (!bridge(kept, next, weight)) kept.push_back(next);
      }
      stretches = std::move(kept);
    }
    forget_ignored();
  }

  // Joins `next` to the one of `kept` that it continues, if those between are a glitch.
  bool bridge(std::vector<Stretch>& kept, const Stretch& next, uint64_t weight_max) {
    const Reading& resumed = *readings_[next.first];
    Stretch between;
    for (size_t count = 1; count <= kGlitchStretchesMax && count < kept.size(); ++count) {
      const Stretch& skipped = kept[kept.size() - count];
      Stretch& before = kept[kept.size() - count - 1];
      between.absorb(skipped);
      if (between.weight > weight_max || between.rises > kGlitchRisesMax) return false;
      const bool outweighed = between.weight <= std::min(before.weight, next.weight) ||
                              std::min(before.rises, next.rises) > kGlitchRisesMax;
      if (!outweighed || !continues(*readings_[before.last], resumed)) continue;
      ignore_between(before.last, next.first);
      before.absorb(next);
      kept.resize(kept.size() - count);
      return true;
    }
    return false;
  }

  void name_break(size_t at) {
    Reading& reading = *readings_[at];
    if (reading.value < value(at - 1)) {
      reading.flags = kReset;
    } else {
      reading.flags = limit_.is_stated() ? kJump : kSuspect;
    }
  }

  // An exchange nearly always breaks the register, so one break in its time tells where it was,
  // unless a silence hides it. Otherwise it may lie in any of those steps.
  void place(const Exchange& exchange, const std::vector<Stretch>& stretches) {
    const auto time_of = [](const Reading* reading) { return reading->time_ns; };
    const size_t first = std::max<size_t>(
        std::ranges::upper_bound(readings_, exchange.after_ns, {}, time_of) - readings_.begin(), 1);
    const size_t end = std::min<size_t>(
        std::ranges::lower_bound(readings_, exchange.by_ns, {}, time_of) - readings_.begin() + 1,
        readings_.size());
    if (first >= end) return;
    const auto broken = std::ranges::lower_bound(stretches, first, {}, &Stretch::first);
    const bool is_placed =
        std::ranges::lower_bound(stretches, end, {}, &Stretch::first) - broken == 1;
    if (exchange.certain && is_placed) {
      readings_[broken->first]->flags = kExchange;
      // A zero, or a value that stays, may be what the collector writes while no meter answers.
      const Amount filler = value(broken->first);
      for (size_t at = broken->first + 1; at < end && value(at - 1) == filler; ++at) {
        if (filler == 0 || value(at) == filler || at > broken->first + 1) doubt_step(at, kExchange);
      }
    }
    for (size_t at = first; at < end; ++at) {
      if ((exchange.certain && !is_placed) || ends_silence(at)) doubt_step(at, kExchange);
    }
  }

  bool ends_silence(size_t at) const {
    const Reading& to = *readings_[at];
    return to.value != value(at - 1) && load_.is_silence(*readings_[at - 1], to);
  }

  void doubt_step(size_t at, MeterFlag flag) {
    if ((readings_[at]->flags & kRiseUnknown) == 0) readings_[at]->flags = flag;
  }

  // The readings [first, end) may be wrong, and so may every step to or from one.
  void doubt(size_t first, size_t end, MeterFlag flag = kSuspect) {
    for (size_t at = first; first < end && at <= end && at < readings_.size(); ++at) {
      doubt_step(at, flag);
    }
  }

  void doubt_around(const Stretch& before, const Stretch& after) {
    const Reading& from = *readings_[before.last];
    const Reading& to = *readings_[after.first];
    if (to.flags == kExchange) return;
    // A value that came with a great change and never moved may be a stuck glitch.
    if (is_abrupt(from.value, to.value) || is_full(to.value, unit_)) {
      if (after.rises == 0) doubt(after.first, after.last + 1, kStuck);
      if (before.rises == 0 && (before.weight <= after.weight || is_full(from.value, unit_))) {
        doubt(before.first, before.last + 1, kStuck);
      }
    }
    // Among several breaks, a few readings may fit each other by chance.
    const auto is_short = [](const Stretch& stretch) { return stretch.rises <= kGlitchRisesMax; };
    if (before.first > 0 && readings_[before.first]->flags != kExchange && is_short(before)) {
      if (before.rises > 0) doubt(before.first, before.last + 1);
      if (after.rises > 0 && is_short(after)) doubt(after.first, after.last + 1);
    }
    if (to.value < from.value) {
      explain_fall(
          readings_, after.first, [&](const auto& a, const auto& b) { return continues(a, b); },
          [&](size_t first, size_t last) { doubt(first + 1, last); });
      return;
    }
    // A collector that repeats its last value through an outage catches up in one leap.
    size_t frozen = before.last;
    while (frozen > before.first && value(frozen - 1) == from.value) --frozen;
    if (frozen == before.last || !continues(*readings_[frozen], to)) return;
    doubt_start(frozen);
    doubt(frozen + 1, after.first, kStuck);
  }

  // A value may have frozen before its first reading: among those that were thinned out, lost or
  // ignored, or early in a step that then falls short of the one before.
  void doubt_start(size_t first) {
    const auto load_to = [&](size_t at) {
      const Reading& from = *readings_[at - 1];
      return static_cast<double>(rise_between(from, *readings_[at], modulus_)) /
             elapsed_ns(from, *readings_[at]);
    };
    const bool falls_short = first > 1 && load_to(first) < kWholeStepShare * load_to(first - 1);
    const auto step_ns = [&](size_t at) { return elapsed_ns(*readings_[at - 1], *readings_[at]); };
    const bool lacks_one = first > 1 && step_ns(first) > kLongStepRatio * step_ns(first - 1);
    if (falls_short || lacks_one || (first > 0 && readings_[first]->count > 1))
      readings_[first]->may_lag = true;
  }

  // A few readings after the last break are a glitch if the meter comes back, which it still may.
  void doubt_last_stretch(const std::vector<Stretch>& stretches) {
    const Stretch& last = stretches.back();
    if (last.rises <= kGlitchRisesMax && readings_[last.first]->flags != kExchange &&
        std::ranges::max(stretches, {}, &Stretch::weight).weight >
            2 * last.weight + kGlitchRisesMax) {
      doubt(last.first, last.last + 1);
    }
  }

  // Whether a catch-up by whole turns could well have passed for an ordinary step.
  bool may_end_in_turn(const Pause& still) const {
    const Reading& to = *readings_[still.last + 1];
    const auto modulus = static_cast<double>(modulus_);
    return modulus_ != 0 && rise_max(*readings_[still.first], to) >= modulus &&
           load_.rise_max(*readings_[still.last], to, kPeakRatio) >= kTurnShareMin * modulus;
  }

  // Whether its value may be what a collector writes while no meter answers. A meter that counts on
  // from there does not show when it began to.
  bool stands_at_filler(const Pause& pause) const {
    const Reading& first = *readings_[pause.first];
    return pause.first > 0 &&
           (first.value == 0 ? first.flags == kReset : is_full(first.value, unit_));
  }

  // No new meter starts out full or negative, so an exchange does not excuse that.
  void doubt_filler(const Stretch& stretch) {
    const Amount shown = value(stretch.first);
    const bool fell_below_zero =
        stretch.first > 0 && shown < std::min<Amount>(value(stretch.first - 1), 0);
    if (stretch.rises == 0 && stretch.last > stretch.first &&
        (is_full(shown, unit_) || fell_below_zero)) {
      doubt(stretch.first, stretch.last + 1, kStuck);
    }
  }

  // Until a meter has been seen at work, only a full register tells that it should have moved.
  void doubt_pauses(const std::vector<Stretch>& stretches) {
    size_t rises = 0;
    for (const Stretch& stretch : stretches) rises += stretch.rises;
    if (rises < kWorkingChanges) {
      for (size_t at = 1; at < readings_.size() && rises > 0; ++at) {
        readings_[at]->may_lag |= value(at) == value(at - 1) && is_full(value(at), unit_);
      }
      return;
    }
    const auto may_turn = [&](const Pause& pause) { return may_end_in_turn(pause); };
    for (const Pause& pause : judge_pauses(readings_, load_, modulus_, may_turn)) {
      const Stretch& stretch =
          std::ranges::upper_bound(stretches, pause.first, {}, &Stretch::first)[-1];
      const bool is_filler = stands_at_filler(pause);
      if ((pause.is_rest && !is_filler) || stretch.rises == 0) continue;
      doubt_start(pause.first);
      readings_[pause.first]->may_lag |= is_filler;
      for (size_t at = pause.first + 1; at <= pause.last + pause.lagging; ++at)
        readings_[at]->may_lag = true;
    }
  }

  const EnergyLimit& limit_;
  const std::span<const Exchange> exchanges_;
  const Amount modulus_;
  const Amount unit_;  // the amount of a 1 in the register as it was written
  Amount creep_ = 0;
  MeterLoad load_;
  Readings readings_;  // those not yet found to be stray
};

}  // namespace

void check_readings(std::span<Reading> readings, std::span<const Exchange> exchanges,
                    const Metering& metering, const EnergyLimit& limit, uint64_t fraction) {
  Checker(readings, exchanges, metering, limit, fraction).run();
}

}  // namespace weir
