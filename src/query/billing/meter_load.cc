#include "query/billing/meter_load.h"

namespace weir {
namespace {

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

struct Rise {
  double amount = 0;
  double time_ns = 0;  // since the register last changed
};

// The one that `rank` others reach too.
double of_rank(std::vector<double> values, size_t rank) {
  std::ranges::nth_element(values, values.begin() + rank, std::greater());
  return values[rank];
}

}  // namespace

// A rise is spread over the time since the register last changed. The tick of a coarse digit, and
// the leap with which a frozen value catches up, took all that time to build up.
MeterLoad learn_load(std::span<Reading> all, std::span<const Exchange> exchanges, Amount modulus) {
  constexpr size_t kManyReadings = 10;
  const Readings readings = orderly(all, modulus);
  // Nothing beyond the first and the last could have shown them up.
  const size_t ends = readings.size() >= kManyReadings ? 1 : 0;
  std::vector<Rise> rises;
  size_t steps = 0;
  size_t falls = 0;
  for (size_t at = 1, changed = 0; at + ends < readings.size(); ++at) {
    const Reading& from = *readings[changed];
    const Reading& to = *readings[at];
    if (to.value != from.value) changed = at;
    if (at <= ends || is_exchange(exchanges, *readings[at - 1], to)) continue;
    const Amount rise = to.value - from.value + (wraps(from, to, modulus) ? modulus : 0);
    falls += rise < 0 ? 1 : 0;
    steps += rise < 0 ? 0 : to.count;
    if (rise > 0) rises.push_back({to_double(rise), elapsed_ns(from, to)});
  }
  MeterLoad load;
  // A fall that is still here may undo a leap that was far before it.
  const size_t rank = std::max(kWitnesses, std::min(kWitnesses + falls, steps / 2));
  if (rank >= rises.size()) return load;
  std::vector<double> values(rises.size());
  std::ranges::transform(rises, values.begin(), &Rise::time_ns);
  load.spacing_ns = std::max(load.spacing_ns, of_rank(values, rises.size() / 2));
  std::ranges::transform(rises, values.begin(), [&](const Rise& rise) {
    return rise.amount / std::max(rise.time_ns, load.spacing_ns);
  });
  load.peak_per_ns = of_rank(std::move(values), rank);
  return load;
}

}  // namespace weir
