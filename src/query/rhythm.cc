#include "query/rhythm.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <span>

#include "query/fold.h"
#include "query/scans.h"
#include "span/rows.h"

namespace weir {
namespace {

// Fewer gaps may be alike, and fewer values repeat, by chance.
constexpr size_t kGapsMin = 8;
// With fewer than this, nothing at all tells a sensor from a setting.
constexpr size_t kGapsToGuess = 2;
// A faster pace is a burst until it has lasted this long, if its gaps are under a minute.
constexpr int64_t kBurstMaxNs = Duration(15min).count();
constexpr int64_t kBurstGapMaxNs = Duration(1min).count();
// One that slows down again after this long is taken to be back at its old pace.
constexpr int64_t kEndedBurstMaxNs = Duration(24h).count();
// A recording of a disturbance is at least this many times as fast as the polls.
constexpr int kDisturbanceRatio = 100;
// A ramp or a chatter is at least this many times as fast as the changes before it.
constexpr int kRampRatio = 10;
// A polled value hardly goes to and fro this often without a repeat.
constexpr size_t kChatterGaps = 20;
// The calm before a ramp is looked for in this many gaps.
constexpr size_t kCalmGapsMax = 5;
// Two gaps that differ by one part in this many, or less, are those of polls.
constexpr int kPollJitterParts = 200;
// A switch may send its state again, as at a restart, in one of this many samples.
constexpr size_t kSamplesPerResend = 10;
// A faster one that does is rather a watchdog's bit, which is polled.
constexpr int64_t kResendingPeriodMinNs = Duration(1h).count();
// A tap changer has no position further from zero, and a status word takes few values.
constexpr double kPositionMax = 40;
constexpr size_t kStatusValuesMax = 8;
// A measurement that is sent only when it changes is given up after this many of its longest gaps.
constexpr int kLongestGapsHeld = 10;
// A switch that a timer works is regular too, but no faster than this.
constexpr int64_t kSwitchingPeriodMinNs = Duration(1min).count();

int64_t times(int64_t length_ns, int factor) {
  return std::min(length_ns, Rhythm::kForever / factor) * factor;
}

// Keeps each series' last rows in `range`.
Status read_tails(const Snapshot& snapshot, const Selection& range, std::map<SeriesId, Rows>& tails,
                  PageBuilder& out) {
  const auto samples = snapshot.scan(range);
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return ok();
    for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      end = std::ranges::upper_bound(rows.series, rows.series[begin]) - rows.series.begin();
      Rows& tail = tails[rows.series[begin]];
      const size_t fresh = std::min(end - begin, Rhythm::kSamples);
      Rows joined;
      append_rows(joined, tail, tail.size() - std::min(tail.size(), Rhythm::kSamples - fresh),
                  tail.size());
      append_rows(joined, rows, end - fresh, end);
      tail = std::move(joined);
    }
    WEIR_TRY(out.pulse());
  }
}

}  // namespace

// A lost sample makes two pairs unlike, so this allows for one in eight.
bool Rhythm::is_periodic() const {
  return gap_count() >= kGapsMin && size_t(std::popcount(alike_)) * 4 >= (gap_count() - 1) * 3;
}

// A trip between two polls is no new period, and neither are two late answers of a failed sensor.
int64_t Rhythm::period_ns() const {
  int64_t period_ns = gap_of_rank(gap_count() / 2);
  for (size_t first = 0; first + kGapsOfPace <= gap_count(); ++first) {
    period_ns = std::max(period_ns, pace_ns(first));
  }
  return period_ns;
}

int64_t Rhythm::pace_ns(size_t steps_back) const {
  int64_t pace_ns = kForever;
  for (size_t steps = steps_back; steps < steps_back + kGapsOfPace; ++steps) {
    pace_ns = std::min(pace_ns, gap_back(steps));
  }
  return pace_ns;
}

bool Rhythm::has_slowed() const { return gap_back(0) > times(period_ns(), kPeriodsHeld); }

int64_t Rhythm::bursts_count_from_ns() const {
  return add_saturating(back(gap_count()).time_ns, has_slowed() ? -kEndedBurstMaxNs : -kBurstMaxNs);
}

// The series or its last three gaps were regular, and the one to this time is much shorter.
void Rhythm::note_burst(int64_t time_ns) {
  const Burst burst{time_ns, is_periodic() ? period_ns() : pace_ns(0)};
  std::erase_if(bursts_, [&](const Burst& earlier) {
    return earlier.period_before_ns <= burst.period_before_ns ||
           earlier.start_ns < add_saturating(back(gap_count()).time_ns, -kEndedBurstMaxNs);
  });
  bursts_.push_back(burst);
}

// The last three gaps are the first that are alike.
void Rhythm::note_new_pace() {
  if (last_gap_ns_ >= kBurstGapMaxNs || gap_count() < kGapsOfPace + kGapsToGuess) return;
  const int64_t median_before_ns = gap_of_rank((gap_count() + kGapsOfPace - 1) / 2);
  const bool was_slow = median_before_ns >= times(last_gap_ns_, kRampRatio);
  if (was_slow ? !is_periodic() : ends_calm()) uneven_until_ns_ = back(0).time_ns;
}

double Rhythm::rate_back(size_t steps) const {
  return std::abs(back(steps).value - back(steps + 1).value) / static_cast<double>(gap_back(steps));
}

// An earlier ramp may fill most of the gaps. Between two ramps, a deadband sensor has long gaps,
// no two alike, in which its value moves slowly. A polled value moves on through an outage.
bool Rhythm::ends_calm() const {
  const double onward = (back(0).value - back(1).value) * (back(1).value - back(2).value);
  if (!(onward > 0)) return false;
  size_t calm = 0;
  for (size_t steps = kGapsOfPace; steps < std::min(kGapsOfPace + kCalmGapsMax, gap_count());
       ++steps) {
    const int64_t gap_ns = gap_back(steps);
    if (gap_ns < times(last_gap_ns_, kRampRatio)) continue;
    if (std::abs(gap_ns - gap_back(steps - 1)) <= gap_ns / kPollJitterParts) return false;
    if (rate_back(steps) * kRampRatio <= rate_back(0)) ++calm;
  }
  return calm >= kGapsOfPace;
}

bool Rhythm::may_be_burst() const { return gap_of_rank(gap_count() / 2) < kBurstGapMaxNs; }

bool Rhythm::may_miss_burst() const {
  return is_periodic() && may_be_burst() && sees_bursts_after_ns_ >= bursts_count_from_ns();
}

Status Rhythm::recall(const Snapshot& snapshot, SeriesId series, PageBuilder& out) {
  const Selection range{{series}, bursts_count_from_ns(), back(0).time_ns};
  WEIR_ASSIGN(const Neighbours neighbours, neighbours_of(snapshot, range, {}, out));
  WEIR_ASSIGN(Rows rows, with_rhythm(snapshot, neighbours.before, out));
  *this = {};
  const auto samples = snapshot.scan(range);
  for (bool more = true; more;) {
    for (size_t row = 0; row < rows.size(); ++row) note(rows.time_ns[row], number_of(rows, row));
    WEIR_TRY(out.pulse());
    WEIR_ASSIGN(more, samples->next(rows));
  }
  sees_bursts_after_ns_ = add_saturating(range.from_ns, -1);
  return ok();
}

void Rhythm::set_floor() {
  floor_ns_ = gap_of_rank(gap_count() / 2) / 4 * 3;
  reach_floor_ = 0;
  for (size_t steps = 0; steps < gap_count(); ++steps) {
    reach_floor_ |= (gap_back(steps) >= floor_ns_ ? 1U : 0U) << steps;
  }
}

// Each sample is a switch's position, and another than the one before. A few may repeat if there
// are just two positions, since a polled value would then repeat far more often.
bool Rhythm::shows_switching(bool may_resend) const {
  size_t repeats = 0;
  unsigned positions = 0;  // a bit for each
  for (size_t steps = 0; steps < gap_count(); ++steps) {
    const double value = back(steps).value;
    if (value != 0 && value != 1 && value != 2 && value != 3) return false;
    positions |= 1U << static_cast<int>(value);
    if (value == back(steps + 1).value) ++repeats;
  }
  return repeats <=
         (may_resend && std::popcount(positions) == 2 ? gap_count() / kSamplesPerResend : 0);
}

// The last values go to and fro between any two.
bool Rhythm::shows_chatter() const {
  for (size_t steps = 0; steps + 1 < std::min(gap_count(), kChatterGaps); ++steps) {
    if (back(steps).value != back(steps + 2).value) return false;
  }
  return back(0).value != back(1).value;
}

// The values mostly keep their direction. Those of a polled sensor turn at every other sample.
bool Rhythm::shows_ramp() const {
  size_t onward = 0;
  for (size_t steps = 0; steps + 1 < gap_count(); ++steps) {
    const double middle = back(steps + 1).value;
    if ((back(steps).value - middle) * (middle - back(steps + 2).value) > 0) ++onward;
  }
  return onward * 4 >= (gap_count() - 1) * 3;
}

// Most samples only say again what the one before did, so something asks for them.
bool Rhythm::shows_polling() const {
  size_t repeats = 0;
  for (size_t steps = 0; steps < gap_count(); ++steps) {
    if (back(steps).value == back(steps + 1).value) ++repeats;
  }
  return gap_count() >= kGapsMin && repeats * 4 >= gap_count() * 3;
}

// The values are those of a quantity, which never rests for long, and not those of a state.
bool Rhythm::shows_measuring(ValueType type) const {
  const bool is_float = type == ValueType::float64;
  if (is_float && gap_count() >= kGapsMin) return !shows_switching();
  std::array<double, kSamples> values{};
  const std::span noted = std::span(values).first(gap_count() + 1);
  for (size_t steps = 0; steps < noted.size(); ++steps) noted[steps] = back(steps).value;
  const bool are_positions = std::ranges::all_of(noted, [](double value) {
    return std::abs(value) <= kPositionMax && value == std::trunc(value);
  });
  if (are_positions || is_float) return !are_positions;
  std::ranges::sort(noted);
  return noted.size() - std::ranges::unique(noted).size() > kStatusValuesMax;
}

int64_t Rhythm::gap_of_rank(size_t rank) const {
  std::array<int64_t, kSamples> gaps_ns{};
  for (size_t steps = 0; steps < gap_count(); ++steps) {
    gaps_ns[steps] = gap_back(steps);
  }
  std::nth_element(gaps_ns.begin(), gaps_ns.begin() + rank, gaps_ns.begin() + gap_count());
  return gaps_ns[rank];
}

int64_t Rhythm::uneven_hold_ns(ValueType type) const {
  if (!shows_measuring(type) && !shows_polling()) return kForever;
  return std::max(times(gap_of_rank(gap_count() - 1), kLongestGapsHeld), kIrregularHoldMinNs);
}

int64_t Rhythm::hold_ns(ValueType type) const {
  if (gap_count() < kGapsToGuess) return kForever;
  if (!is_periodic()) return uneven_hold_ns(type);
  const int64_t period = period_ns();
  // A contact that chatters is regular too, however fast.
  const bool may_switch = type == ValueType::boolean || period >= kSwitchingPeriodMinNs;
  if (may_switch && shows_switching(period >= kResendingPeriodMinNs)) return kForever;
  const int64_t from_ns =
      std::max(bursts_count_from_ns(), add_saturating(sees_bursts_after_ns_, 1));
  const auto burst = std::ranges::lower_bound(bursts_, from_ns, {}, &Burst::start_ns);
  // One that falls silent at a pace nearer to its old one may have been made faster, and failed.
  const bool is_burst =
      burst != bursts_.end() && may_be_burst() &&
      (burst->period_before_ns >= times(period, kDisturbanceRatio) || has_slowed());
  const bool is_ramp = uneven_until_ns_ >= from_ns && may_be_burst() &&
                       (shows_ramp() || shows_switching(true) || shows_chatter());
  return std::max(times(std::max(period, is_burst ? burst->period_before_ns : 0), kPeriodsHeld),
                  is_ramp ? uneven_hold_ns(type) : 0);
}

// A scan has one time range, so series share one with those whose last rows lie near their own.
// The range widens eightfold until a series has its rows, or history has no more.
Result<Rows> with_rhythm(const Snapshot& snapshot, const Rows& last, PageBuilder& out) {
  std::map<SeriesId, Rows> tails;
  std::vector<size_t> wanting;
  for (size_t row = 0; row < last.size(); ++row) {
    append_rows(tails[last.series[row]], last, row, row + 1);
    wanting.push_back(row);
  }
  std::ranges::sort(wanting, {}, [&](size_t row) { return last.time_ns[row]; });
  for (int64_t reach_ns = Duration(40s).count(); !wanting.empty(); reach_ns = times(reach_ns, 8)) {
    for (size_t begin = 0, end = 0; begin < wanting.size(); begin = end) {
      const int64_t earliest_ns = last.time_ns[wanting[begin]];
      Selection range{.from_ns = add_saturating(earliest_ns, -reach_ns)};
      for (; end < wanting.size() &&
             last.time_ns[wanting[end]] <= add_saturating(earliest_ns, reach_ns);
           ++end) {
        range.series.push_back(last.series[wanting[end]]);
        range.to_ns = last.time_ns[wanting[end]];
        clear_rows(tails[range.series.back()]);
      }
      std::ranges::sort(range.series);
      WEIR_TRY(read_tails(snapshot, range, tails, out));
    }
    if (reach_ns > Rhythm::kForever / 8) break;
    std::erase_if(wanting,
                  [&](size_t row) { return tails[last.series[row]].size() >= Rhythm::kSamples; });
  }
  Rows rows;
  for (const auto& [series, tail] : tails) append_rows(rows, tail, 0, tail.size());
  return rows;
}

}  // namespace weir
