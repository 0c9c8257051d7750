#include "query/meter_checks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace weir {
namespace {

// A rise may be this many times the meter's peak, and more while there are few steps to go by.
constexpr double kPeakRatio = 4;
constexpr double kFewStepsRatio = 100;  // divided by their number
// Through a silence, a meter is believed to have run at no more than this many times its peak.
constexpr double kSilenceRatio = 1.5;
// The peak is the load that this many other steps reach too, so that no leap vouches for itself.
constexpr size_t kWitnesses = 2;
// A meter that is otherwise idle may creep by this many of its last digit.
constexpr int kCreep = 10;
// How far from a fall, in changes of value, the readings that may explain it are looked for.
constexpr size_t kNearChanges = 12;
// A glitch may last for any time, but not count like a meter: that would be a temporary one.
constexpr size_t kGlitchStretchesMax = 8;
constexpr size_t kGlitchRisesMax = 3;

using Readings = std::vector<Reading*>;

double elapsed_ns(const Reading& from, const Reading& to) {
  return static_cast<double>(static_cast<uint64_t>(to.time_ns) - from.time_ns);
}

bool is_exchange(const Reading& from, const Reading& to) {
  return from.serial != 0 && from.serial != to.serial;
}

// Either side of a fall may be the wrong one. For the fall into `readings[fall]`, this visits each
// nearest pair around it that `fits` together, which makes all between them the wrong ones.
template <class Fits, class Visit>
void explain_fall(const Readings& readings, size_t fall, Fits fits, Visit visit) {
  absl::InlinedVector<size_t, kNearChanges> later;
  for (size_t at = fall; at < readings.size() && later.size() < kNearChanges; ++at) {
    if (at == fall || readings[at]->value != readings[at - 1]->value) later.push_back(at);
  }
  for (size_t at = fall, changes = 0; at-- > 0 && changes < kNearChanges && !later.empty();) {
    if (at + 1 < fall && readings[at]->value == readings[at + 1]->value) continue;
    ++changes;
    const auto fit =
        std::ranges::find_if(later, [&](size_t to) { return fits(*readings[at], *readings[to]); });
    if (fit != later.end()) visit(at, *fit);
    later.erase(fit, later.end());
  }
}

// Without zeros, and without any reading that a fall puts in doubt.
Readings orderly(std::span<Reading> all) {
  Readings readings;
  for (Reading& reading : all) {
    if (reading.value != 0) readings.push_back(&reading);
  }
  Readings kept = readings;
  for (size_t at = 1; at < readings.size(); ++at) {
    if (readings[at]->value >= readings[at - 1]->value) continue;
    explain_fall(
        readings, at, [](const Reading& from, const Reading& to) { return from.value <= to.value; },
        [&](size_t from, size_t to) { std::fill(&kept[from + 1], &kept[to], nullptr); });
  }
  std::erase(kept, nullptr);
  return kept;
}

// What a meter has shown that it can take.
struct Load {
  double peak_per_ns = 0;
  double spacing_ns = Duration(1min).count();  // between readings; a shorter step counts as this
  double ratio = kPeakRatio + kFewStepsRatio;

  double at_peak(const Reading& from, const Reading& to) const {
    return peak_per_ns * std::max(elapsed_ns(from, to), spacing_ns);
  }
};

// As a register reads when its bus gives no answer: 65535, 4294967295 and so on.
bool is_all_ones(Amount count) {
  const auto bits = static_cast<uint64_t>(count);
  return bits >= UINT16_MAX && (bits & (bits + 1)) == 0;
}

Load learn_load(std::span<Reading> all, Amount unit) {
  constexpr size_t kManyReadings = 10;
  const Readings readings = orderly(all);
  // Nothing beyond the first and the last could have shown them up.
  const size_t ends = readings.size() >= kManyReadings ? 1 : 0;
  std::vector<std::pair<double, double>> rises;  // time, amount
  size_t steps = 0;
  size_t falls = 0;
  for (size_t at = 1 + ends; at + ends < readings.size(); ++at) {
    const Reading& from = *readings[at - 1];
    const Reading& to = *readings[at];
    if (is_exchange(from, to)) continue;
    (to.value < from.value ? falls : steps) += to.count;
    if (to.value > from.value && !is_all_ones(to.value / unit)) {
      rises.emplace_back(elapsed_ns(from, to), static_cast<double>(to.value - from.value));
    }
  }
  Load load;
  // A fall that is still here may undo a leap that was far before it.
  const size_t rank = std::min(kWitnesses + falls, steps / 2);
  if (rank >= rises.size()) return load;
  const auto middle = rises.begin() + (rises.size() - 1) / 2;
  std::ranges::nth_element(rises, middle);
  load.spacing_ns = std::max(load.spacing_ns, middle->first);
  const auto rate = [&](const auto& rise) {
    return rise.second / std::max(rise.first, load.spacing_ns);
  };
  std::ranges::nth_element(rises, rises.begin() + rank, std::greater(), rate);
  load.peak_per_ns = rate(rises[rank]);
  load.ratio = kPeakRatio + kFewStepsRatio / static_cast<double>(steps);
  return load;
}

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
  Checker(std::span<Reading> all, const Metering& metering, uint64_t fraction)
      : metering_(metering), fraction_(fraction), modulus_(Amount{metering.modulus} * fraction) {
    const Amount unit = Amount{metering.scale} * fraction;
    const bool whole = std::ranges::all_of(
        all, [&](const Reading& reading) { return unit == 1 || reading.value % unit == 0; });
    creep_ = kCreep * (whole ? unit : std::max<Amount>(unit / 1000, 1));
    load_ = learn_load(all, unit);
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
    for (size_t next = 1; next < stretches.size(); ++next) {
      doubt_around(stretches[next - 1], stretches[next]);
    }
  }

 private:
  Amount value(size_t at) const { return readings_[at]->value; }

  // A fall counts as a roll-over only from the register's top tenth to its bottom tenth.
  bool wraps(const Reading& from, const Reading& to) const {
    return from.value < modulus_ && from.value * 10 >= modulus_ * 9 && to.value >= 0 &&
           to.value * 10 <= modulus_;
  }

  double rise_max(const Reading& from, const Reading& to) const {
    if (metering_.energy_max != 0) {
      return stated_max(metering_, from.time_ns, to.time_ns) * static_cast<double>(fraction_);
    }
    const double burst = load_.peak_per_ns * load_.spacing_ns * (load_.ratio - kSilenceRatio);
    return std::max(kSilenceRatio * load_.at_peak(from, to) + burst, static_cast<double>(creep_));
  }

  bool continues(const Reading& from, const Reading& to) const {
    const Amount rise = to.value - from.value + (wraps(from, to) ? modulus_ : 0);
    return rise >= 0 && !is_exchange(from, to) && static_cast<double>(rise) <= rise_max(from, to);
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
  // was, and could hardly have come so far again after a reset. At a roll-over, nothing tells.
  void drop_stray_zeros() {
    for (size_t from = 0, to = 1; to < readings_.size(); ++to) {
      if (value(to) == 0 && value(from) > 0) continue;
      const Reading& before = *readings_[from];
      const Reading& after = *readings_[to];
      if (to > from + 1 && continues(before, after) &&
          (wraps(before, after) ||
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
      if (between.weight > weight_max || between.rises > kGlitchRisesMax ||
          is_exchange(*readings_[skipped.first], resumed)) {
        return false;
      }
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
    if (is_exchange(*readings_[at - 1], reading)) {
      reading.flags = kExchange;
    } else if (reading.value < value(at - 1)) {
      reading.flags = kReset;
    } else {
      reading.flags = metering_.energy_max != 0 ? kJump : kSuspect;
    }
  }

  // The readings [first, end) may be wrong, and so may every step to or from one.
  void doubt(size_t first, size_t end, MeterFlag flag = kSuspect) {
    for (size_t at = first; first < end && at <= end && at < readings_.size(); ++at) {
      if ((readings_[at]->flags & kRiseUnknown) == 0) readings_[at]->flags = flag;
    }
  }

  void doubt_around(const Stretch& before, const Stretch& after) {
    const Reading& from = *readings_[before.last];
    const Reading& to = *readings_[after.first];
    if (is_exchange(from, to)) return;
    // A value that came with a great change and never moved may be a stuck glitch.
    if (to.value < from.value || to.value > 2 * from.value) {
      if (after.rises == 0) doubt(after.first, after.last + 1, kStuck);
      if (before.rises == 0 && before.weight <= after.weight) {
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
    if (continues(*readings_[frozen], to)) doubt(frozen + 1, after.first, kStuck);
  }

  const Metering& metering_;
  const uint64_t fraction_;
  const Amount modulus_;
  Amount creep_ = 0;
  Load load_;
  Readings readings_;  // those not yet found to be stray
};

}  // namespace

double stated_max(const Metering& metering, int64_t from_ns, int64_t to_ns) {
  const Amount length_ns = Amount{to_ns} - from_ns - Amount{metering.tolerance_ns} * 2;
  const Amount steps = std::max<Amount>((length_ns + metering.step_ns - 1) / metering.step_ns, 1);
  return static_cast<double>(metering.energy_max) * static_cast<double>(steps);
}

void check_readings(std::span<Reading> readings, const Metering& metering, uint64_t fraction) {
  Checker(readings, metering, fraction).run();
}

}  // namespace weir
