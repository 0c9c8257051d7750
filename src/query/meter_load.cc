#include "query/meter_load.h"

#include "query/meter_pauses.h"

namespace weir {
namespace {

// The peak is the load that this many other steps reach too, so that no leap vouches for itself.
constexpr size_t kWitnesses = 2;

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
  size_t to = 0;       // its reading
};

// The load that `rank` others reach too.
double load_of_rank(std::vector<Rise> rises, size_t rank, double spacing_ns) {
  const auto rate = [&](const Rise& rise) {
    return rise.amount / std::max(rise.time_ns, spacing_ns);
  };
  std::ranges::nth_element(rises, rises.begin() + rank, std::greater(), rate);
  return rate(rises[rank]);
}

// The rise after a rest is a burst, which took only its own step. After any other pause it may be a
// catch-up. `rises` are in time order.
void sort_out_pauses(const Readings& readings, std::span<Rise> rises, size_t rank, Amount modulus,
                     MeterLoad& load) {
  std::vector<double> catch_ups;
  for (const Pause& pause :
       judge_pauses(readings, load, modulus, [](const Pause&) { return false; })) {
    const auto rise = std::ranges::lower_bound(rises, pause.last + 1, {}, &Rise::to);
    if (rise == rises.end() || rise->to != pause.last + 1) continue;
    const double step_ns = elapsed_ns(*readings[pause.last], *readings[rise->to]);
    if (pause.is_rest) {
      rise->time_ns = step_ns;
    } else if (!load.is_silence(*readings[pause.last], *readings[rise->to])) {
      readings[rise->to]->may_catch_up = true;
      catch_ups.push_back(rise->amount);
    }
  }
  if (catch_ups.size() <= rank) return;
  std::ranges::nth_element(catch_ups, catch_ups.begin() + rank, std::greater());
  load.catch_up_max = kPeakRatio * catch_ups[rank];
}

}  // namespace

double tick_of(std::span<const double> rises) {
  if (rises.empty()) return 0;
  const double least = std::ranges::min(rises);
  const auto count_below = [&](double ticks) {
    return std::ranges::count_if(rises, [&](double rise) { return rise < ticks * least; });
  };
  return count_below(1.25) > 2 && count_below(1.25) == count_below(1.75) ? least : 0;
}

bool is_full(Amount count) {
  const auto bits = static_cast<uint64_t>(count);
  uint64_t nines = 99'999;
  while (nines < bits && nines < UINT64_MAX / 10) nines = nines * 10 + 9;
  return bits == nines || (bits >= UINT16_MAX && (bits & (bits + 1)) == 0);
}

bool is_full(Amount value, Amount unit) {
  const auto is_wide = [](Amount count) { return count == INT32_MAX || count == UINT32_MAX; };
  const auto is_scaled = [&](int by) {
    return value * by % unit == 0 && is_wide(value * by / unit);
  };
  return is_full(value / unit) || is_wide(value / unit - 1) ||
         std::ranges::any_of(std::array{10, 100, 1000}, is_scaled);
}

// A rise is spread over the time since the register last changed. The tick of a coarse digit, and
// the leap with which a frozen value catches up, took all that time to build up.
MeterLoad learn_load(std::span<Reading> all, std::span<const Exchange> exchanges, Amount unit,
                     Amount modulus) {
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
    falls += to.value < from.value ? 1 : 0;
    steps += to.value < from.value ? 0 : to.count;
    if (to.value > from.value && !is_full(to.value / unit)) {
      rises.push_back({static_cast<double>(to.value - from.value), elapsed_ns(from, to), at});
    }
  }
  MeterLoad load;
  // A fall that is still here may undo a leap that was far before it.
  const size_t rank = std::min(kWitnesses + falls, steps / 2);
  if (rank >= rises.size()) return load;
  std::vector<double> times_ns(rises.size());
  std::ranges::transform(rises, times_ns.begin(), &Rise::time_ns);
  const auto middle = times_ns.begin() + (rises.size() - 1) / 2;
  std::ranges::nth_element(times_ns, middle);
  load.spacing_ns = std::max(load.spacing_ns, *middle);
  load.burst_per_ns = load.peak_per_ns = load_of_rank(rises, rank, load.spacing_ns);
  sort_out_pauses(readings, rises, rank, modulus, load);
  load.burst_per_ns = load_of_rank(rises, rank, load.spacing_ns);
  load.ratio = kPeakRatio + kFewStepsRatio / static_cast<double>(steps);
  return load;
}

}  // namespace weir
