#include "query/meter_hitches.h"

#include <array>
#include <cmath>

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
constexpr double kExactRatio = 1.3;
constexpr double kEvenRatio = 1.8;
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
    week_ = week;
  }
  const double length_ns = length_of(change.still);
  seen_ns_ += length_ns + std::min(change.step_ns, kPollMaxNs);
  if (change.repeats == 0 || length_ns > kPollMaxNs * static_cast<double>(change.repeats)) return;
  const std::vector<Hitch> rests = longest_;
  const bool is_usual = is_used_to(change.still);
  if (length_ns > kHitchMaxNs || at < kChangesEachSide) return;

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
  if (hides_end && !is_usual) suspects_.push_back({change.still});
  if (change.rise < 0 || (hides_end && !is_usual)) return;
  std::array<std::vector<double>, 2> loads;  // before it, and after it
  for (size_t index = 0; const Change& other : changes_) {
    if (index != at && other.rise >= 0) {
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
  if (change.rise < high * own_ns + kShareMin * low * hidden_ns) return;
  longest_ = rests;  // one that was made up for does not show that the meter rests
  const double load = change.rise / change.gap_ns();
  // Among uneven rests, some rise fits its rest by chance.
  const bool works_evenly =
      quantile(gaps_ns, 0.8) <= kEvenRatio * quantile(gaps_ns, 0.2) && high <= kEvenRatio * low;
  const bool is_exact = works_evenly && load * kExactRatio >= low && load <= kExactRatio * high;
  suspects_.push_back({change.still, length_ns <= kFreshNs || !is_exact});
}

// Whether the meter has stood still for as long a few times within a week. It notes this one too.
bool HitchFinder::is_used_to(const Hitch& still) {
  std::erase_if(longest_, [&](const Hitch& other) {
    return week_of(other.since_ns) + 1 < week_of(still.since_ns);
  });
  const auto shortest = std::ranges::min_element(longest_, {}, length_of);
  if (longest_.size() < kHabitCountMin) {
    longest_.push_back(still);
    return false;
  }
  const bool is_usual = 2 * length_of(*shortest) >= length_of(still);
  if (length_of(*shortest) <= length_of(still)) *shortest = still;
  return is_usual;
}

void HitchFinder::end_week() {
  std::vector<double> lengths_ns;
  for (const Suspect& suspect : suspects_) {
    if (suspect.may_be_habit) lengths_ns.push_back(length_of(suspect.hitch));
  }
  std::ranges::sort(lengths_ns, std::greater());
  // The longest hitches that together make a habit; so is any that is at most half as long again.
  double habit_ns = 0;
  double sum_ns = 0;
  for (size_t count = 1; count <= lengths_ns.size() && habit_ns == 0; ++count) {
    sum_ns += lengths_ns[count - 1];
    if (count >= kHabitCountMin && sum_ns >= kHabitShare * seen_ns_) {
      habit_ns = 1.5 * lengths_ns[count - 1];
    }
  }
  for (const Suspect& suspect : suspects_) {
    if (!suspect.may_be_habit || length_of(suspect.hitch) > habit_ns)
      hitches_.push_back(suspect.hitch);
  }
  suspects_.clear();
  seen_ns_ = 0;
}

}  // namespace weir
