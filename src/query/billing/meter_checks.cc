#include "query/billing/meter_checks.h"

#include <algorithm>

#include "query/billing/meter_standstills.h"

namespace weir {
namespace {

// A meter that is otherwise idle may creep by this many of its last digit.
constexpr int kCreep = 10;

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

// A register with more than three decimals counts as having three.
Amount last_digit_of(std::span<const Reading> readings, Amount unit) {
  const Amount least = std::max<Amount>(unit / 1000, 1);
  Amount digit = unit;
  for (const Reading& reading : readings) {
    while (digit > least && reading.value % digit != 0) digit /= 10;
  }
  return std::max(digit, least);
}

class Checker {
 public:
  Checker(std::span<Reading> all, std::span<const Exchange> exchanges, const MeterRules& rules)
      : rules_(rules), limit_(rules.limit), exchanges_(exchanges), modulus_(rules.modulus) {
    creep_ = kCreep * last_digit_of(all, rules.unit);
    load_ = learn_load(all, exchanges, modulus_);
    for (Reading& reading : all) readings_.push_back(&reading);
  }

  std::vector<Stop> run(const ExpiredFields& expired, bool is_cut) {
    drop_stray_zeros();
    drop_glitches();
    const std::vector<Stretch> stretches = cut();
    for (size_t at = 1; at < readings_.size(); ++at) {
      if (value(at) < value(at - 1)) readings_[at]->flags = kRollover;
    }
    for (size_t next = 1; next < stretches.size(); ++next) name_break(stretches[next].first);
    for (const Exchange& exchange : exchanges_) place(exchange, stretches);
    if (expired.register_ns || expired.serial_ns) doubt_what_has_expired(expired);
    const std::vector<Standstill> standstills = doubted_standstills(readings_, rules_, is_cut);
    for (size_t next = 1; next < stretches.size(); ++next) {
      doubt_around(stretches[next - 1], stretches[next]);
    }
    if (!stretches.empty()) doubt_last_stretch(stretches);
    for (size_t at = 1; at < readings_.size(); ++at) doubt_turn(at - 1, at);
    std::vector<Stop> stops;
    stops.reserve(standstills.size());
    for (const Standstill& standstill : standstills) stops.push_back(doubt_lag(standstill));
    return stops;
  }

 private:
  Amount value(size_t at) const { return readings_[at]->value; }

  double rise_max(const Reading& from, const Reading& to) const {
    if (limit_.is_stated()) return limit_.between(from.time_ns, to.time_ns);
    return std::max(load_.rise_max(from, to), to_double(creep_));
  }

  bool continues(const Reading& from, const Reading& to) const {
    const Amount rise = to.value - from.value + (wraps(from, to, modulus_) ? modulus_ : 0);
    return rise >= 0 && to_double(rise) <= rise_max(from, to);
  }

  // The step to `at` is unknown if there was time for a whole turn more than it shows, since the
  // reading that is `known` to have been true.
  void doubt_turn(size_t known, size_t at) {
    if (modulus_ == 0) return;
    const Reading& from = *readings_[at - 1];
    const Reading& to = *readings_[at];
    // A meter that was seen to stand still at this very value has not been round to it again.
    if (from.value == to.value && (to.count > 1 || (at > 1 && value(at - 2) == to.value) ||
                                   (at + 1 < readings_.size() && value(at + 1) == to.value))) {
      return;
    }
    const Reading& since = *readings_[known];
    // A month's `energy_max` may be several turns, which no meter makes between any two readings.
    const double likely = std::max(load_.rise_max(since, to), limit_.evenly(elapsed_ns(since, to)));
    if (static_cast<double>(rise_between(from, to, modulus_) + modulus_) <=
        std::min(likely, rise_max(since, to))) {
      doubt_step(at, kTurn);
    }
  }

  Stop doubt_lag(const Standstill& standstill) {
    const auto [first, last, lags_through, is_abrupt] = standstill;
    for (size_t at = first; at <= lags_through; ++at) readings_[at]->may_lag = true;
    // The value may have frozen early in the step that led to it.
    if (last + 1 < readings_.size()) doubt_turn(std::max<size_t>(first, 1) - 1, last + 1);
    return {value(first), readings_[first]->time_ns, readings_[last]->time_ns,
            readings_[lags_through]->time_ns, is_abrupt};
  }

  void ignore_between(size_t from, size_t to) {
    for (size_t at = from + 1; at < to; ++at) {
      readings_[at]->flags = value(at) == 0 ? kStrayZero : kGlitch;
    }
  }

  void forget_ignored() {
    std::erase_if(readings_, [](const Reading* reading) { return reading->flags != 0; });
  }

  // Whether the zeros from `at` on lie between their neighbours, and so near to both that they are
  // hardly wrong even if they are stray.
  bool rolls_to_zero(size_t at) const {
    size_t end = at;
    while (modulus_ != 0 && end < readings_.size() && value(end) == 0) ++end;
    if (end == at || end == readings_.size()) return false;
    const Reading& before = *readings_[at - 1];
    const Reading& after = *readings_[end];
    return wraps(before, after, modulus_) && after.value + modulus_ - before.value <= creep_;
  }

  // Zero is the commonest glitch, so it takes less to show one up: the meter goes on from where it
  // was, and could hardly have come so far again after a reset. If it could have rolled over by the
  // first zero, a reset there would give the same amount.
  void drop_stray_zeros() {
    for (size_t from = 0, to = 1; to < readings_.size(); ++to) {
      if (value(to) == 0 && value(from) > 0) continue;
      const Reading& before = *readings_[from];
      const Reading& after = *readings_[to];
      if (to > from + 1 && continues(before, after) && !rolls_to_zero(from + 1) &&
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
      const bool falls_to_zero =
          at > 0 && reading.value == 0 && value(at - 1) > 0 && !rolls_to_zero(at);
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
    reading.is_break = true;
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

  // The first serial number that is left may have followed another. And a silence after a
  // back-filled reading may have had readings, which expired sooner since they were written sooner.
  void doubt_what_has_expired(const ExpiredFields& expired) {
    const bool lacks_first = expired.serial_ns && !exchanges_.empty() && !exchanges_[0].certain;
    for (size_t at = 1; at < readings_.size(); ++at) {
      const Reading& from = *readings_[at - 1];
      const Reading& to = *readings_[at];
      if (expired.outlives(expired.serial_ns, from.time_ns) ||
          (lacks_first && from.time_ns < exchanges_[0].by_ns &&
           Amount{exchanges_[0].by_ns} - to.time_ns < kSerialPollMaxNs)) {
        doubt_step(at, kExchange);
      }
      const bool is_long = to.count == 1 && Amount{to.time_ns} - from.time_ns > 2 * kWeekNs / 7;
      if (from.time_ns <= expired.register_ns && (is_long || load_.is_silence(from, to)))
        doubt_step(at, kSuspect);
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
  void doubt(size_t first, size_t end) {
    for (size_t at = first; first < end && at <= end && at < readings_.size(); ++at) {
      doubt_step(at, kSuspect);
    }
  }

  void doubt_around(const Stretch& before, const Stretch& after) {
    const Reading& from = *readings_[before.last];
    const Reading& to = *readings_[after.first];
    if (to.flags == kExchange) return;
    // Among several breaks, a few readings may fit each other by chance.
    const auto is_short = [](const Stretch& stretch) { return stretch.rises <= kGlitchRisesMax; };
    if (before.first > 0 && readings_[before.first]->flags != kExchange && is_short(before)) {
      if (before.rises > 0) doubt(before.first, before.last + 1);
      if (after.rises > 0 && is_short(after)) doubt(after.first, after.last + 1);
    }
    // Any leap fits once it is spread over enough steps. It is explained only by a silence nearby,
    // in which the meter may have taken that energy.
    const auto is_silence_to = [&](size_t at) { return at != after.first && ends_silence(at); };
    explain_fall(
        readings_, after.first, [&](const auto& a, const auto& b) { return continues(a, b); },
        [&](size_t first, size_t last) {
          if (to.value < from.value || is_silence_to(first + 1) || is_silence_to(last)) {
            doubt(first + 1, last);
          }
        });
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

  const MeterRules& rules_;
  const EnergyLimit& limit_;
  const std::span<const Exchange> exchanges_;
  const Amount modulus_;
  Amount creep_ = 0;
  MeterLoad load_;
  Readings readings_;  // those not yet found to be stray
};

}  // namespace

std::vector<Stop> check_readings(std::span<Reading> readings, std::span<const Exchange> exchanges,
                                 const MeterRules& rules, const ExpiredFields& expired,
                                 bool is_cut) {
  return Checker(readings, exchanges, rules).run(expired, is_cut);
}

}  // namespace weir
