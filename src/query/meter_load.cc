#include "query/meter_load.h"

namespace weir {
namespace {

// The peak is the load that this many other steps reach too, so that no leap vouches for itself.
constexpr size_t kWitnesses = 2;
// A meter that leaps after a pause more often than once in this many other rises works in bursts.
constexpr size_t kRisesPerFreezeMin = 8;

// Whether the two readings are surely of different meters.
bool is_exchange(std::span<const Exchange> exchanges, const Reading& from, const Reading& to) {
  const auto next = std::ranges::partition_point(
      exchanges, [&](const Exchange& one) { return !one.certain || one.after_ns < from.time_ns; });
  return next != exchanges.end() && next->by_ns <= to.time_ns;
}

// Without zeros, and without any reading that a fall puts in doubt.
Readings orderly(std::span<Reading> all, Amount modulus) {
  Readings readings;
  for (Reading& reading : all) {
    if (reading.value != 0) readings.push_back(&reading);
  }
  Readings kept = readings;
  for (size_t at = 1; at < readings.size(); ++at) {
    if (readings[at]->value >= readings[at - 1]->value ||
        wraps(*readings[at - 1], *readings[at], modulus))
      continue;
    explain_fall(
        readings, at, [](const Reading& from, const Reading& to) { return from.value <= to.value; },
        [&](size_t from, size_t to) { std::fill(&kept[from + 1], &kept[to], nullptr); });
  }
  std::erase(kept, nullptr);
  return kept;
}

// As a register reads when its bus gives no answer: 65535, 4294967295 and so on.
bool is_all_ones(Amount count) {
  const auto bits = static_cast<uint64_t>(count);
  return bits >= UINT16_MAX && (bits & (bits + 1)) == 0;
}

struct Rise {
  double amount = 0;
  double time_ns = 0;  // since the register last changed
  double step_ns = 0;  // since the reading before
};

// The load that `rank` others reach too. Reorders `rises`.
double load_of_rank(std::span<Rise> rises, size_t rank, double spacing_ns) {
  const auto rate = [&](const Rise& rise) {
    return rise.amount / std::max(rise.time_ns, spacing_ns);
  };
  std::ranges::nth_element(rises, rises.begin() + rank, std::greater(), rate);
  return rate(rises[rank]);
}

// A rise after a pause is a burst, as when a boiler starts, unless it is about what the meter would
// have saved up meanwhile. A burst took only its own step. Reorders `rises`.
void shorten_bursts(std::span<Rise> rises, size_t rank, double spacing_ns) {
  const auto late = std::ranges::partition(
      rises, [&](const Rise& rise) { return rise.time_ns <= kSilenceSpacings * spacing_ns; });
  const std::span prompt(rises.begin(), late.begin());
  const double high = load_of_rank(prompt, std::min(rank, prompt.size() - 1), spacing_ns);
  const double low = load_of_rank(prompt, prompt.size() * 3 / 4, spacing_ns);
  const size_t leaps = std::ranges::count_if(late, [&](const Rise& rise) {
    return rise.amount > kSilenceRatio * high * std::max(rise.step_ns, spacing_ns);
  });
  const bool is_habit = leaps * kRisesPerFreezeMin > prompt.size();
  for (Rise& rise : late) {
    const double load = rise.amount / rise.time_ns;
    if (is_habit || load > kSilenceRatio * high || load < kCatchUpShareMin * low) {
      rise.time_ns = rise.step_ns;
    }
  }
}

}  // namespace

// A rise is spread over the time since the register last changed. The tick of a coarse digit, and
// the leap with which a frozen value catches up, took all that time to build up.
MeterLoad learn_load(MeterHistory& history, Amount unit, Amount modulus) {
  constexpr size_t kManyReadings = 10;
  const Readings readings = orderly(history.readings, modulus);
  // Nothing beyond the first and the last could have shown them up.
  const size_t ends = readings.size() >= kManyReadings ? 1 : 0;
  std::vector<Rise> rises;
  size_t steps = 0;
  size_t falls = 0;
  for (size_t at = 1, changed = 0; at + ends < readings.size(); ++at) {
    const Reading& from = *readings[changed];
    const Reading& to = *readings[at];
    if (to.value != from.value) changed = at;
    if (at <= ends || is_exchange(history.exchanges, *readings[at - 1], to)) continue;
    falls += to.value < from.value ? 1 : 0;
    steps += to.value < from.value ? 0 : to.count;
    if (to.value > from.value && !is_all_ones(to.value / unit)) {
      rises.push_back({static_cast<double>(to.value - from.value), elapsed_ns(from, to),
                       elapsed_ns(*readings[at - 1], to)});
    }
  }
  MeterLoad load;
  // A fall that is still here may undo a leap that was far before it.
  const size_t rank = std::min(kWitnesses + falls, steps / 2);
  if (rank >= rises.size()) return load;
  const auto middle = rises.begin() + (rises.size() - 1) / 2;
  std::ranges::nth_element(rises, middle, {}, &Rise::time_ns);
  load.spacing_ns = std::max(load.spacing_ns, middle->time_ns);
  shorten_bursts(rises, rank, load.spacing_ns);
  load.peak_per_ns = load_of_rank(rises, rank, load.spacing_ns);
  load.ratio = kPeakRatio + kFewStepsRatio / static_cast<double>(steps);
  return load;
}

}  // namespace weir
