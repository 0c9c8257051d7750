#include "query/meter_hitches.h"

#include <array>
#include <cmath>

#include "query/meter_catch_up.h"
#include "query/meter_load.h"

namespace weir {
namespace {

constexpr size_t kChangesEachSide = 8;
// A longer standstill, or one of a meter that is read less often, is judged after thinning.
constexpr double kHitchMaxNs = Duration(5min).count();
constexpr double kPollMaxNs = Duration(50s).count();
// A value that is this old is as near the truth as a reading must be to an edge, by default.
constexpr double kFreshNs = Duration(1min).count();
// A hitch lasts for this share of the usual time between changes more than they do, and is made up
// for by this share of the load meanwhile.
constexpr double kShareMin = 0.4;
constexpr double kEvenRatio = 1.8;
constexpr double kStandOutGaps = 3;
// Hitches of about one length are a habit if they fill this share of the week. So one that is no
// habit withholds at most about one bill in a hundred for nothing.
constexpr double kHabitShare = 0.005;
constexpr size_t kHabitCountMin = 3;

double length_of(const Hitch& hitch) {
  return static_cast<double>(static_cast<uint64_t>(hitch.last_ns) - hitch.since_ns);
}

double quantile(std::vector<double> all, double share) {
  const auto at = all.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(all.size() - 1));
  std::ranges::nth_element(all, at);
  return *at;
}

// The longest hitches that together make a habit; so is any that is at most half as long again.
double longest_habit_ns(std::vector<double> lengths_ns, double seen_ns) {
  std::ranges::sort(lengths_ns, std::greater());
  double sum_ns = 0;
  for (size_t count = 1; count <= lengths_ns.size(); ++count) {
    sum_ns += lengths_ns[count - 1];
    if (count >= kHabitCountMin && sum_ns >= kHabitShare * seen_ns)
      return 1.5 * lengths_ns[count - 1];
  }
  return 0;
}

}  // namespace

double HitchFinder::Change::gap_ns() const { return length_of(still) + step_ns; }

void HitchFinder::note(const Reading& reading) {
  if (reading.value == 0) return;  // perhaps stray
  const std::optional<Reading> last = std::exchange(last_, reading);
  if (last && last->value == reading.value) {
    open_.still.last_ns = reading.time_ns;
    ++open_.repeats;
    return;
  }
  if (last) {
    open_.step_ns = elapsed_ns(*last, reading);
    const Amount turn = wraps(*last, reading, modulus_) ? modulus_ : 0;
    open_.rise = static_cast<double>(reading.value - last->value + turn);
    changes_.push_back(open_);
    if (changes_.size() > judged_ + kChangesEachSide) judge_next();
  }
  open_ = {.still = {reading.time_ns, reading.time_ns}};
}

std::vector<Hitch> HitchFinder::finish() {
  if (last_) changes_.push_back(open_);
  while (judged_ < changes_.size()) judge_next();
  end_week();
  return std::move(hitches_);
}

void HitchFinder::judge_next() {
  if (judged_ > kChangesEachSide) {
    changes_.pop_front();
    --judged_;
  }
  const size_t at = judged_++;
  const Change& change = changes_[at];
  if (const int64_t week = week_of(change.still.since_ns); week != week_) {
    end_week();
    // The week before had no readings.
    if (std::exchange(week_, week) != week - 1) end_week();
  }
  const double length_ns = length_of(change.still);
  seen_ns_ += length_ns + std::min(change.step_ns, kPollMaxNs);
  if (change.repeats == 0 || length_ns > kPollMaxNs * static_cast<double>(change.repeats)) return;
  std::erase_if(rests_, [&](const Hitch& rest) { return week_of(rest.since_ns) + 1 < week_; });
  const bool is_hitch = length_ns <= kHitchMaxNs && at >= kChangesEachSide;

  std::vector<double> gaps_ns;
  for (const Change& other : changes_) {
    if (&other != &change && other.rise >= 0) gaps_ns.push_back(other.gap_ns());
  }
  if (gaps_ns.size() < kChangesEachSide) return;
  const double spacing_ns = quantile(gaps_ns, 0.5);
  const double own_ns = std::max(change.step_ns, spacing_ns);
  const double hidden_ns = change.gap_ns() - own_ns;
  if (hidden_ns < kShareMin * spacing_ns) return;
  // A fall, a silence or the end of the readings hides any catch-up.
  const bool hides_end = change.rise < 0 || change.step_ns > kSilenceSpacings * spacing_ns;
  if (hides_end && !is_used_to(change.still)) {
    if (is_hitch) suspects_.push_back({change.still});
    return;
  }
  if (change.rise < 0) return;
  std::array<std::vector<double>, 2> loads;  // before it, and after it
  std::array<Step, 2> sums;
  for (size_t index = 0; const Change& other : changes_) {
    if (index != at && other.rise >= 0) {
      sums[index < at ? 0 : 1].rise += other.rise;
      sums[index < at ? 0 : 1].length_ns += other.gap_ns();
      loads[index < at ? 0 : 1].push_back(other.rise / std::max(other.step_ns, spacing_ns));
    }
    ++index;
  }
  double low = INFINITY;
  double high = 0;
  for (const std::vector<double>& side : loads) {
    if (side.empty()) continue;
    low = std::min(low, quantile(side, 0.5));
    high = std::max(high, quantile(side, 0.75));
  }
  const CatchUp catch_up = catch_up_after(at, hidden_ns);
  const bool is_spread = catch_up.steps > 1;
  if (change.rise < high * own_ns + kShareMin * low * hidden_ns && !is_spread) {
    if (!hides_end) note_rest(change.still);
    return;
  }
  if (!is_hitch) return;
  const double load = change.rise / change.gap_ns();
  // Among uneven rests, some rise fits its rest by chance.
  const bool works_evenly =
      quantile(gaps_ns, 0.8) <= kEvenRatio * quantile(gaps_ns, 0.2) && high <= kEvenRatio * low;
  // Missed polls and a coarse digit make gaps uneven too, but not nearly as long as the hitch.
  const bool stands_out = change.gap_ns() >= kStandOutGaps * quantile(gaps_ns, 0.8) &&
                          std::ranges::all_of(sums, [&](const Step& side) {
                            return is_exactly(side.rise, load * side.length_ns);
                          });
  const bool is_exact =
      stands_out ||
      (works_evenly && (is_exactly(load, std::clamp(load, low, high)) || catch_up.is_exact));
  suspects_.push_back({change.still, length_ns <= kFreshNs || !is_exact});
  if (is_spread)
    suspects_.back().hitch.lags_until_ns = changes_[at + catch_up.steps - 1].still.last_ns;
}

CatchUp HitchFinder::catch_up_after(size_t at, double hidden_ns) const {
  const auto runs = [&](size_t index) {
    return index < changes_.size() && changes_[index].repeats == 0 && changes_[index].rise > 0;
  };
  const auto step = [&](size_t index) {
    return Step{changes_[index].rise, changes_[index].step_ns};
  };
  std::vector<Step> before;
  std::vector<Step> after{step(at)};
  for (size_t index = at; index > 0 && runs(index - 1); --index) before.push_back(step(index - 1));
  for (size_t index = at + 1; runs(index); ++index) after.push_back(step(index));
  return find_catch_up(before, after, hidden_ns);
}

// Only a standstill that was seen to end without a catch-up shows that the meter rests.
void HitchFinder::note_rest(const Hitch& still) {
  if (rests_.size() < kHabitCountMin) return rests_.push_back(still);
  Hitch& shortest = *std::ranges::min_element(rests_, {}, length_of);
  if (length_of(shortest) <= length_of(still)) shortest = still;
}

// Whether the meter has rested for about as long a few times within a week.
bool HitchFinder::is_used_to(const Hitch& still) const {
  return rests_.size() == kHabitCountMin && std::ranges::all_of(rests_, [&](const Hitch& rest) {
           return 2 * length_of(rest) >= length_of(still);
         });
}

// A week that has only begun shows no habit alone: three freezes may fill its share of that.
void HitchFinder::end_week() {
  std::vector<double> lengths_ns;
  for (const Suspect& suspect : suspects_) {
    if (suspect.may_be_habit) lengths_ns.push_back(length_of(suspect.hitch));
  }
  std::vector<double> both_ns = std::exchange(lengths_before_ns_, lengths_ns);
  both_ns.insert(both_ns.end(), lengths_ns.begin(), lengths_ns.end());
  const double habit_ns =
      std::min(longest_habit_ns(lengths_ns, seen_ns_),
               longest_habit_ns(both_ns, seen_ns_ + std::exchange(seen_before_ns_, seen_ns_)));
  for (const Suspect& suspect : suspects_) {
    if (!suspect.may_be_habit || length_of(suspect.hitch) > habit_ns)
      hitches_.push_back(suspect.hitch);
  }
  suspects_.clear();
  seen_ns_ = 0;
}

}  // namespace weir
