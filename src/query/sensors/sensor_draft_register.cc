// A register stands still when its site takes nothing, and also when a collector repeats its last
// value. Rests come back again and again. A freeze is rare, or ends with a rise that makes up for
// it.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "query/sensors/sensor_cells.h"
#include "query/sensors/sensor_draft.h"

namespace weir {
namespace {

// A rest is believed if two others were at least a quarter as long.
constexpr size_t kHabitCount = 3;
constexpr double kHabitFactor = 4;
constexpr double kMargin = 1.5;
constexpr double kStandsOut = 1.5;  // times the greatest ordinary load
constexpr size_t kRisesMin = 8;

double elapsed_ns(const DraftSample& from, const DraftSample& to) {
  return static_cast<double>(static_cast<uint64_t>(to.time_ns) -
                             static_cast<uint64_t>(from.time_ns));
}

// From the first reading of one value to the first of a higher one.
struct Rise {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  double amount = 0;
  double span_ns = 0;
  double last_gap_ns = 0;  // less than the span if the register stood still

  bool stood_still() const { return last_gap_ns < span_ns; }
  double load() const { return amount / span_ns; }
};

// Leaves out the way back up from a fall, which may have been a glitch.
std::vector<Rise> rises_of(DraftSamples samples) {
  std::vector<Rise> rises;
  bool has_fallen = false;
  for (size_t at = 1, first = 0; at < samples.size(); ++at) {
    const double amount = samples[at].value - samples[first].value;
    if (amount == 0) continue;
    if (amount > 0 && !has_fallen) {
      rises.push_back({samples[first].time_ns, samples[at].time_ns, amount,
                       elapsed_ns(samples[first], samples[at]),
                       elapsed_ns(samples[at - 1], samples[at])});
    }
    has_fallen = amount < 0;
    first = at;
  }
  return rises;
}

// One step of the register's last digit.
double digit_of(const std::vector<Rise>& rises) {
  double digit = 1e6;
  const auto is_multiple = [&](const Rise& rise) {
    return rise.amount > digit / 2 && std::abs(std::remainder(rise.amount, digit)) < digit / 1000;
  };
  while (digit > 1e-6 && !std::ranges::all_of(rises, is_multiple)) digit /= 10;
  return digit;
}

class Register {
 public:
  explicit Register(DraftSamples samples) : rises_(rises_of(samples)), digit_(digit_of(rises_)) {
    std::vector<double> loads;
    std::vector<double> moving_loads;
    double span_ns = 0;
    for (const Rise& rise : rises_) {
      loads.push_back(rise.amount / rise.last_gap_ns);
      if (!rise.stood_still()) moving_loads.push_back(rise.load());
      mean_load_ += rise.amount;
      span_ns += rise.span_ns;
    }
    if (rises_.empty()) return;
    mean_load_ /= span_ns;
    moves_in_single_steps_ = moving_loads.size() * 5 < loads.size();
    peak_load_ = moves_in_single_steps_ ? quantile(loads, 0.9) : quantile(moving_loads, 0.995);
    allow_for_bursts();
  }

  const std::vector<Rise>& rises() const { return rises_; }
  double digit() const { return digit_; }
  double peak_load() const { return peak_load_; }

  // Whether the rise looks like what the meter had counted during its standstill.
  bool catches_up(size_t index) const {
    const Rise& rise = rises_[index];
    if (rise.amount < 2.5 * digit_) return false;
    const bool stands_out = rise.amount / rise.last_gap_ns > kStandsOut * peak_load_;
    return (stands_out && rise.load() > mean_load_ / 4) || interrupts_even_work(index);
  }

  // Nearly every rise follows a standstill of one length, and is more than the last digit.
  bool is_refreshed_seldom() const {
    if (!moves_in_single_steps_) return false;
    std::vector<double> spans_ns;
    spans_ns.reserve(rises_.size());
    for (const Rise& rise : rises_) spans_ns.push_back(rise.span_ns);
    const double usual_ns = quantile(spans_ns, 0.5);
    const size_t alike = std::ranges::count_if(rises_, [&](const Rise& rise) {
      return std::abs(rise.span_ns - usual_ns) <= 1.1 * rise.last_gap_ns &&
             rise.amount > 2.5 * digit_;
    });
    return alike * 4 >= rises_.size() * 3;
  }

  // A single lost update hides in an uneven load. Over many, it shows that nothing was missing.
  bool makes_up_as_a_rule() const {
    double across = 0;
    double beside = 0;
    size_t count = 0;
    for (size_t at = 1; at + 1 < rises_.size(); ++at) {
      if (!rises_[at].stood_still() || rises_[at - 1].stood_still() ||
          rises_[at + 1].stood_still() || rises_[at].amount < 10 * digit_) {
        continue;
      }
      across += rises_[at].load();
      beside += (rises_[at - 1].load() + rises_[at + 1].load()) / 2;
      ++count;
    }
    return count >= kRisesMin && across >= 0.9 * beside &&
           2 * count >= size_t(std::ranges::count_if(rises_, &Rise::stood_still));
  }

 private:
  // A boiler ends each rest with a burst, but that makes up for only a small part of the rest.
  void allow_for_bursts() {
    std::vector<double> bursts;
    for (size_t at = 1; at + 1 < rises_.size(); ++at) {
      if (rises_[at].stood_still() &&
          2 * rises_[at].load() < std::min(rises_[at - 1].load(), rises_[at + 1].load())) {
        bursts.push_back(rises_[at].amount / rises_[at].last_gap_ns);
      }
    }
    if (bursts.size() >= kRisesMin) peak_load_ = std::max(peak_load_, quantile(bursts, 0.75));
  }

  bool interrupts_even_work(size_t index) const {
    if (index < 2 || index + 2 >= rises_.size()) return false;
    const auto around = std::span(rises_).subspan(index - 2, 5);
    const auto [least, most] = std::ranges::minmax(around, {}, &Rise::load);
    return std::ranges::count_if(around, &Rise::stood_still) == 1 &&
           rises_[index].span_ns > 2.5 * rises_[index].last_gap_ns &&
           most.load() <= 1.25 * least.load();
  }

  std::vector<Rise> rises_;
  double digit_;
  double mean_load_ = 0;
  double peak_load_ = 0;
  bool moves_in_single_steps_ = false;
};

// `standstills` are sorted, the longest first.
const Rise* longest_habit(const std::vector<Rise>& standstills) {
  for (size_t at = 0; at + kHabitCount <= standstills.size(); ++at) {
    if (standstills[at].span_ns <= kHabitFactor * standstills[at + kHabitCount - 1].span_ns) {
      return &standstills[at];
    }
  }
  return nullptr;
}

std::string when(const Rise& rise) {
  return fmt::format("from {} to {}", format_wall(rise.from_ns), format_wall(rise.to_ns));
}

}  // namespace

bool may_be_register(DraftSamples samples) {
  size_t rises = 0;
  size_t falls = 0;
  for (size_t at = 1; at < samples.size(); ++at) {
    rises += samples[at].value > samples[at - 1].value ? 1 : 0;
    falls += samples[at].value < samples[at - 1].value ? 1 : 0;
  }
  return !samples.empty() && falls * kRisesMin <= rises &&
         std::ranges::max(samples, {}, &DraftSample::value).value > 3;  // a switch's positions
}

void draft_rests(DraftSamples samples, Draft& draft) {
  const Register meter(samples);
  if (meter.rises().size() < kHabitCount) return;
  std::vector<Rise> rests;
  std::vector<Rise> freezes;
  for (size_t index = 0; const Rise& rise : meter.rises()) {
    if (rise.stood_still()) (meter.catches_up(index) ? freezes : rests).push_back(rise);
    ++index;
  }
  std::ranges::sort(rests, std::greater(), &Rise::span_ns);
  std::ranges::sort(freezes, std::greater(), &Rise::span_ns);
  const Rise* longest = longest_habit(rests);
  const Duration believed = longest == nullptr ? 0s : round_length_up(kMargin * longest->span_ns);
  const auto is_covered = [&](const Rise& rise) {
    return rise.span_ns - rise.last_gap_ns <= static_cast<double>(believed.count());
  };
  const auto freeze = std::ranges::find_if(freezes, is_covered);
  if (longest != nullptr && meter.is_refreshed_seldom()) {
    draft.notes.push_back(fmt::format(
        "It rises only after even standstills, as a register does that is read more often than it "
        "is refreshed. If it is a load on a timer, give rests {}.",
        spell_length(believed)));
  } else if (freeze != freezes.end()) {
    draft.notes.push_back(
        fmt::format("It seems to rest, but also to have frozen {} and then caught up. Delete those "
                    "repeats, or make sure that they are true, and then give rests {}.",
                    when(*freeze), spell_length(believed)));
  } else if (longest != nullptr && meter.makes_up_as_a_rule()) {
    draft.notes.push_back(
        fmt::format("It often stands still and then makes up for it, as if it had frozen. If those "
                    "are rests, give rests {}.",
                    spell_length(believed)));
  } else if (longest != nullptr) {
    draft.sensor.rests = believed;
    draft.notes.push_back(fmt::format(
        "It often stands still, at the longest {}, and is taken to rest.", when(*longest)));
  }
  if (!freezes.empty() && !is_covered(freezes[0])) {
    draft.notes.push_back(fmt::format(
        "It seems to have frozen and then caught up, {} {}.",
        freezes.size() == 1 ? "once," : fmt::format("{} times, at the longest", freezes.size()),
        when(freezes[0])));
  }
  if (!rests.empty() && !is_covered(rests[0])) {
    draft.notes.push_back(
        fmt::format("It stood still {}, which is not its habit. If that was a rest, give rests {}.",
                    when(rests[0]), spell_length(round_length_up(rests[0].span_ns))));
  }
}

// Billing learns a meter's limit from rises that are spread over the standstills before them. That
// is too low for one that works in bursts.
void draft_energy_max(DraftSamples samples, Draft& draft) {
  const Register meter(samples);
  std::vector<double> bursts;
  std::vector<double> loads;
  for (size_t index = 0; const Rise& rise : meter.rises()) {
    loads.push_back(rise.load());
    // A rise of ten of the last digit always passes.
    if (!meter.catches_up(index++) && rise.amount > 10 * meter.digit())
      bursts.push_back(rise.amount / rise.last_gap_ns);
  }
  if (bursts.size() < kHabitCount) return;
  std::ranges::sort(bursts, std::greater());
  std::ranges::sort(loads, std::greater());
  const double burst = bursts[kHabitCount - 1];
  if (burst <= 2 * loads[kHabitCount - 1]) return;
  const double most = 2 * burst * static_cast<double>(Duration(15min).count()) * 1e6;
  const double second_digit = std::pow(10, std::max(std::floor(std::log10(most)) - 1, 0.0));
  if (most > 1e24) return;
  draft.sensor.energy_max = static_cast<Sensor::Millionths>(std::ceil(most / second_digit)) *
                            static_cast<Sensor::Millionths>(second_digit);
  draft.notes.emplace_back("It works in bursts, so energy_max is twice its third highest.");
}

// A fall from just under a power of ten or two, after which the register has counted on evenly.
void draft_modulus(DraftSamples samples, Draft& draft) {
  const Register meter(samples);
  for (size_t at = 1; at + 1 < samples.size(); ++at) {
    const auto [before, after] = std::pair(samples[at - 1].value, samples[at].value);
    if (after < 0 || after >= before / 9 || samples[at + 1].value >= before / 2) continue;
    const double rise_max = 2 * meter.peak_load() * elapsed_ns(samples[at - 1], samples[at]);
    for (const double modulus :
         {std::pow(10, std::floor(std::log10(before)) + 1), 0x1p16, 0x1p32}) {
      if (modulus <= before || before < 0.9 * modulus || modulus < 1000 || modulus > 1e15 ||
          modulus - before + after > rise_max ||
          std::ranges::max(samples, {}, &DraftSample::value).value >= modulus) {
        continue;
      }
      draft.sensor.modulus = Sensor::Millionths{std::llround(modulus)} * 1'000'000;
      draft.notes.push_back(fmt::format("Its fall from {} to {} at {} is taken for a roll-over.",
                                        before, after, format_wall(samples[at].time_ns)));
      return;
    }
  }
}

}  // namespace weir
