#include "query/billing/rise_bounds.h"

#include <cmath>

#include "query/billing/meter_load.h"
#include "store/rollup/climb.h"

namespace weir {
namespace {

static_assert(Climb::kWitnesses == kWitnesses + 1 && Climber::kMinuteNs == kThinningNs);

// For the rounding of readings, and of the bounds in rollups.
constexpr double kMargin = 1.05;
// No more steps of over a minute end in a quarter hour.
constexpr uint64_t kSlowStepsMax = 16;

double length_ns(const RiseBound& bound) {
  return static_cast<double>(bound.to_ns - bound.from_ns);
}

}  // namespace

void RiseBounds::clear() {
  bounds_.clear();
  steps_min_ = 0;
  gap_min_ns_ = INT64_MAX;
}

std::span<const RiseBound> RiseBounds::of_weeks(int64_t first, int64_t last) const {
  return {std::ranges::lower_bound(bounds_, start_of_week(first), {}, &RiseBound::to_ns),
          std::ranges::lower_bound(bounds_, start_of_week(last + 1), {}, &RiseBound::to_ns)};
}

uint64_t RiseBounds::steps_min(int64_t first_week, int64_t last_week) const {
  uint64_t steps = 0;
  for (const RiseBound& bound : of_weeks(first_week, last_week)) steps += bound.steps_min;
  return steps;
}

// Of MeterLoad's peak times its spacing. That leaves out the first and the last step of all.
double RiseBounds::peak_rise_min(std::span<const RiseBound> week) const {
  const auto spacing_min_ns = static_cast<double>(std::max(gap_min_ns_, kThinningNs));
  std::array<double, kWitnesses + 1> highest{};
  double witnessed = 0;
  for (const RiseBound& bound : week.subspan(1, week.size() - 2)) {
    witnessed = std::max(witnessed, bound.witnessed_rise);
    if (!bound.is_one_step || bound.rise <= highest.back()) continue;
    highest.back() = std::max(
        highest.back(),
        bound.rise * std::min(1.0, spacing_min_ns / static_cast<double>(bound.time_max_ns)));
    std::ranges::sort(highest, std::greater());
  }
  return std::max(witnessed, highest.back());
}

// The median time of the steps is no longer than this, if the week alone has more steps that are as
// quick than all weeks have slower ones.
double RiseBounds::spacing_max_ns(std::span<const RiseBound> week) const {
  std::vector<int64_t> times_ns(week.size());
  std::ranges::transform(week, times_ns.begin(), &RiseBound::time_max_ns);
  const auto usual = times_ns.begin() + std::ssize(times_ns) * 3 / 4;
  std::ranges::nth_element(times_ns, usual);
  const double spacing_ns = kMargin * static_cast<double>(std::max(*usual, kThinningNs));
  const auto is_quick = [&](const RiseBound& one) {
    return static_cast<double>(one.time_max_ns) <= spacing_ns;
  };
  uint64_t quick = 0;
  uint64_t slow = 0;
  for (const RiseBound& bound : week) quick += is_quick(bound) ? bound.steps_min : 0;
  for (const RiseBound& bound : bounds_) {
    if (!is_quick(bound)) slow += bound.is_one_step ? 1 : kSlowStepsMax;
  }
  return quick >= slow + 2 ? spacing_ns : INFINITY;
}

// A break in another week cannot reach into one that has many rises and no break of its own.
bool RiseBounds::has_no_leap(int64_t first_week, int64_t last_week) const {
  for (int64_t number = first_week; number <= last_week; ++number) {
    const std::span<const RiseBound> week = of_weeks(number, number);
    if (week.size() < 2) return false;
    const double peak_rise = peak_rise_min(week) / kMargin;
    std::optional<double> spacing_ns;
    for (const RiseBound& bound : week) {
      if ((bound.is_one_step ? bound.rise : bound.rise_max) <= kPeakRatio * peak_rise) continue;
      if (!spacing_ns) spacing_ns = spacing_max_ns(week);
      if (!bound.is_one_step || std::isinf(*spacing_ns)) return false;
      const MeterLoad least{peak_rise / *spacing_ns, *spacing_ns};
      if (bound.rise > least.rise_max({.time_ns = bound.from_ns}, {.time_ns = bound.to_ns}))
        return false;
    }
  }
  return true;
}

// Between two readings, the register rises by no more than the bounds of the quarter hours that
// they touch. A bound of under a minute may have any pace, and so counts by its amount.
bool RiseBounds::keeps_limit(const MeterRules& rules, const Metering& metering) const {
  if (metering.step_ns != Summary::kGrainNs || metering.edges_ns.front() % metering.step_ns != 0) {
    return false;
  }
  double pace_max = 0;
  double brief_max = 0;
  double brief = 0;
  for (int64_t grain = 0; const RiseBound& bound : bounds_) {
    if (bound.to_ns - bound.from_ns >= kThinningNs) {
      pace_max = std::max(pace_max, bound.rise / length_ns(bound));
      continue;
    }
    const int64_t own = bound.from_ns / Summary::kGrainNs;
    brief = bound.rise + (std::exchange(grain, own) == own ? brief : 0);
    brief_max = std::max(brief_max, brief);
  }
  // A reading just outside either edge counts as taken on it.
  const auto reach_ns = static_cast<double>(metering.step_ns + 2 * rules.limit.slack_ns());
  return kMargin * (pace_max * reach_ns + 3 * brief_max) * static_cast<double>(rules.unit) <=
         static_cast<double>(rules.limit.per_step());
}

bool RiseBounds::has_no_turn(const MeterRules& rules, int64_t rest_max_ns) const {
  if (rules.modulus == 0) return true;
  double rise_max = 0;
  double peak_max = 0;
  for (const RiseBound& bound : bounds_) {
    const double rise = bound.is_one_step ? bound.rise : bound.rise_max;
    rise_max = std::max(rise_max, rise);
    peak_max = std::max(
        peak_max, rise / std::max<double>(kThinningNs, bound.is_one_step ? length_ns(bound) : 0));
  }
  // A standstill, with the steps on both sides.
  const double unseen_ns = 2 * (static_cast<double>(rest_max_ns) + kThinningNs);
  const double likely = (kPeakRatio * rise_max + kSilenceRatio * peak_max * unseen_ns) *
                        static_cast<double>(rules.unit);
  return kMargin * std::max(likely, rules.limit.evenly(unseen_ns)) <
         static_cast<double>(rules.modulus);
}

}  // namespace weir
