// A silence means that a polled sensor is dead, and that one which reports its changes is steady.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "query/sensors/sensor_cells.h"
#include "query/sensors/sensor_draft.h"

namespace weir {
namespace {

constexpr double kPeriodsHeld = 3;  // so that two lost polls are no outage
constexpr size_t kGapsToJudge = 8;
constexpr double kChatterGapMaxNs = 60e9;
// A status word takes few values, and a tap changer has no position further from zero.
constexpr size_t kStatesMax = 8;
constexpr double kPositionMax = 40;

struct Pattern {
  explicit Pattern(DraftSamples samples);

  std::vector<double> gaps_ns;
  std::vector<double> steps;  // by how much the value moved across each gap
  double median_ns = 0;
  double median_step = 0;     // of those that moved
  double repeats = 0;         // the share that did not
  double silent_share = 0;    // of the time, in gaps of over kPeriodsHeld medians
  bool is_even = false;       // most gaps are about as long as the one before
  bool keeps_pace = false;    // that, or most are just the median, as when polls are lost
  bool has_deadband = false;  // hardly any step is small
};

Pattern::Pattern(DraftSamples samples) {
  size_t alike = 0;
  for (size_t at = 1; at < samples.size(); ++at) {
    const double gap_ns = static_cast<double>(static_cast<uint64_t>(samples[at].time_ns) -
                                              static_cast<uint64_t>(samples[at - 1].time_ns));
    if (at > 1 && gap_ns <= 1.5 * gaps_ns.back() && gaps_ns.back() <= 1.5 * gap_ns) ++alike;
    gaps_ns.push_back(gap_ns);
    steps.push_back(std::abs(samples[at].value - samples[at - 1].value));
  }
  if (gaps_ns.empty()) return;
  median_ns = quantile(gaps_ns, 0.5);
  is_even = gaps_ns.size() > 1 && alike * 4 >= (gaps_ns.size() - 1) * 3;
  const size_t on_time = std::ranges::count_if(
      gaps_ns, [&](double gap_ns) { return std::abs(gap_ns - median_ns) <= median_ns / 20; });
  keeps_pace =
      (is_even && gaps_ns.size() >= kGapsToJudge) || (on_time > 1 && 2 * on_time > gaps_ns.size());
  double all_ns = 0;
  for (const double gap_ns : gaps_ns) {
    all_ns += gap_ns;
    if (gap_ns > kPeriodsHeld * median_ns) silent_share += gap_ns;
  }
  silent_share /= all_ns;
  std::vector<double> moves = steps;
  repeats = static_cast<double>(std::erase(moves, 0)) / static_cast<double>(steps.size());
  if (moves.empty()) return;
  median_step = quantile(moves, 0.5);
  has_deadband = repeats <= 0.1 && quantile(moves, 0.05) >= median_step / 2;
}

bool has_positions_up_to(double furthest, DraftSamples samples) {
  return std::ranges::all_of(samples, [&](const DraftSample& sample) {
    return sample.value == std::trunc(sample.value) && std::abs(sample.value) <= furthest;
  });
}

bool shows_states(DraftSamples samples) {
  std::set<double> values;
  for (const DraftSample& sample : samples) {
    if (values.size() <= kStatesMax) values.insert(sample.value);
  }
  return has_positions_up_to(kPositionMax, samples) ||
         (has_positions_up_to(0x1p64, samples) && values.size() <= kStatesMax &&
          samples.size() > kStatesMax);
}

// Of series that keep a pace, only a switch may be one: if it has moved a few times, or chatters.
bool reports_changes_of_state(DraftSamples samples, const Pattern& pattern) {
  const bool has_few_gaps = pattern.gaps_ns.size() < kGapsToJudge;
  if (!pattern.keeps_pace) return shows_states(samples) && (pattern.repeats <= 0.5 || has_few_gaps);
  return has_positions_up_to(3, samples) && pattern.repeats <= 0.1 &&
         (has_few_gaps || (pattern.median_ns < kChatterGapMaxNs && pattern.silent_share > 0.5));
}

// The longest length that `count` of them come within `factor` of. So one outage sets no habit.
double longest_habit(std::vector<double> lengths, size_t count, double factor) {
  std::ranges::sort(lengths, std::greater());
  for (size_t at = 0; at + count <= lengths.size(); ++at) {
    if (lengths[at] <= factor * lengths[at + count - 1]) return lengths[at];
  }
  return 0;
}

// Three gaps in a row: the polls between which a disturbance is recorded, or a heartbeat.
double slowest_pace(const std::vector<double>& gaps_ns) {
  double slowest_ns = 0;
  for (size_t at = 2; at < gaps_ns.size(); ++at) {
    slowest_ns = std::max(slowest_ns, std::min({gaps_ns[at], gaps_ns[at - 1], gaps_ns[at - 2]}));
  }
  return slowest_ns;
}

// The gaps across which a sensor with a deadband moved by no more than it usually does.
std::vector<double> calm_gaps(const Pattern& pattern) {
  std::vector<double> calm_ns;
  for (size_t at = 0; pattern.has_deadband && at < pattern.steps.size(); ++at) {
    if (pattern.steps[at] <= 2 * pattern.median_step) calm_ns.push_back(pattern.gaps_ns[at]);
  }
  return calm_ns;
}

std::string about(double length_ns) { return spell_length(round_length_up(length_ns)); }

void draft_hold_of_measurement(const Pattern& pattern, Draft& draft) {
  const bool reports_changes = pattern.has_deadband || (!pattern.is_even && pattern.repeats <= 0.1);
  const std::vector<double> calm_ns = calm_gaps(pattern);
  const double believed_ns = std::max(
      {slowest_pace(pattern.gaps_ns), longest_habit(calm_ns, 2, 4),
       pattern.is_even ? 0
                       : longest_habit(pattern.gaps_ns, reports_changes ? 3 : kGapsToJudge, 2)});
  const Duration hold =
      round_length_up(std::max(kPeriodsHeld * pattern.median_ns, 2 * believed_ns));
  const auto is_too_long = [&](double gap_ns) {
    return gap_ns > static_cast<double>(hold.count());
  };
  const bool rests_often = believed_ns > 5 * pattern.median_ns;
  if (!rests_often && pattern.silent_share > 0.25 && std::ranges::any_of(calm_ns, is_too_long)) {
    draft.notes.push_back(
        fmt::format("It was silent for up to {} and hardly moved, but too seldom to tell whether "
                    "it was steady or dead. Give a hold.",
                    about(std::ranges::max(calm_ns))));
    return;
  }
  draft.sensor.hold = hold;
  if (rests_often) {
    draft.notes.push_back(fmt::format(
        "It is often silent for up to {}, and is taken to be steady then.", about(believed_ns)));
  }
  if (const auto outages = std::ranges::count_if(pattern.gaps_ns, is_too_long);
      outages > 0 && (reports_changes || pattern.silent_share > 0.25)) {
    draft.notes.push_back(
        fmt::format("It is taken to have been dead in {} longer silence{}, of up to {}.", outages,
                    outages == 1 ? "" : "s", about(std::ranges::max(pattern.gaps_ns))));
  }
}

}  // namespace

Duration round_length_up(double length_ns) {
  constexpr std::array<Duration, 7> kUnits{1us, 1ms, 1s, 1min, 1h, 24h, 366 * 24h};
  for (size_t at = 0; at < kUnits.size(); ++at) {
    for (const int count : {1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 30, 45, 60, 90, 120, 180}) {
      const Duration length = count * kUnits[at];
      if (at + 1 < kUnits.size() && length >= kUnits[at + 1]) break;
      if (static_cast<double>(length.count()) >= length_ns) return length;
    }
  }
  return Sensor::kForever;
}

double quantile(std::vector<double> values, double share) {
  const auto place = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

bool is_steadily_polled(DraftSamples samples) {
  const Pattern pattern(samples);
  return pattern.is_even && pattern.silent_share < 0.01 && !pattern.has_deadband;
}

void draft_hold(DraftSamples samples, Draft& draft) {
  if (samples.empty()) return;
  const Pattern pattern(samples);
  const bool has_few_gaps = pattern.gaps_ns.size() < kGapsToJudge;
  if (reports_changes_of_state(samples, pattern)) {
    draft.sensor.hold = Sensor::kForever;
    draft.notes.emplace_back("It is taken for a state that reports only its changes.");
  } else if (pattern.gaps_ns.size() < 2) {
    draft.notes.emplace_back("It has too few samples to tell how it reports. Give a hold.");
  } else if (has_few_gaps && !pattern.keeps_pace) {
    draft.sensor.hold = Sensor::kForever;
    draft.notes.emplace_back("It has few samples, and is taken for a setting.");
  } else {
    draft_hold_of_measurement(pattern, draft);
  }
}

}  // namespace weir
