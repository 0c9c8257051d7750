#include "query/meter_pauses.h"

#include <cmath>
#include <utility>

#include "query/meter_catch_up.h"
#include "query/meter_timetable.h"

namespace weir {
namespace {

// A register pauses if it takes this many times as long as usual to change.
constexpr double kPauseSpacings = 1.5;
// A load is like another up to this factor, and stands out from it at the next.
constexpr double kAlikeRatio = 1.3;
constexpr double kStandOutRatio = 3;
// A frozen value catches up by at least this share of what a low load would have added meanwhile.
constexpr double kCatchUpShareMin = 0.5;
// Limits for one and for two ticks of a coarse register's last digit.
constexpr double kOneTick = 1.9;
constexpr double kTwoTicks = 2.5;
// A timetable may be off by this much, as when summer time ends.
constexpr double kClockSlackNs = Duration(90min).count();
constexpr double kDayNs = Duration(24h).count();
// A standstill by the clock that lasts this long is a night, however it ends.
constexpr double kNightNs = Duration(5h).count();
// A heater makes up for a shorter pause at no more than this many times its mean load.
constexpr double kReheatRatio = 8;
// The rests of a night say nothing on a pause of an hour in the middle of work, and a poll that
// came before the register was refreshed says nothing on a night.
constexpr double kLongerPeerMax = 4;
constexpr double kShorterPeerMax = 16;
// A pause is compared with this many on each side. What it has in common with this share of them
// is the meter's habit. A smaller share will do for one that keeps to the timetable.
constexpr size_t kPeersEachSide = 256;
constexpr double kCommonShare = 0.25;
constexpr double kCommonShareOnTime = 0.05;
// One earlier power cut does not excuse a standstill that has no end to judge it by.
constexpr size_t kRandomRestsMin = 3;
// Nor one that is made up for. If its catch-up also stands out, it takes this many.
constexpr size_t kHabitRestsMin = 8;
// A pause that is made up for on this share of the days is no chance burst after a rest.
constexpr double kBackupDaysShare = 0.6;
// This share makes a timetable. It is also enough for a backup, if no pause at that time ends
// plainly.
constexpr double kDailyShare = 1.0 / 3;
// Less than one of the 14 days that a pause is compared with.
constexpr double kOneDayShare = 0.05;

enum class End : uint8_t { seen, open, silence, broken };

struct Facts : Pause {
  End end = End::seen;
  double length_ns = 0;
  bool is_on_time = false;  // by the meter's timetable
  bool is_backup = false;   // it interrupts work at this time on many days, and is made up for
  bool is_witness = false;  // it shows how the meter's rests end

  // Of the rise after it, if there is one:
  double load = 0;
  double stands_out = 0;      // from the loads next to it, up to kStandOutRatio
  bool is_lone = false;       // the register then stands still again
  bool is_tick = false;       // it is no more than the last digit may have held back
  bool is_small = false;      // it cannot make up for the pause
  bool may_catch_up = false;  // it is too much for one step, and not for the whole pause
  bool is_exact = false;      // it and any next few make up for all of the pause, amid even work
  bool is_amid_work = false;  // it is short, and the meter works for longer around it
  bool interrupts = false;    // it makes up for a short pause in the middle of work
};

bool is_witness(const Facts& pause) { return pause.is_witness; }
bool is_idle(const Facts& pause) { return pause.length_ns >= static_cast<double>(kIdleReachNs); }

class PauseJudge {
 public:
  PauseJudge(const Readings& readings, const MeterLoad& load, Amount modulus)
      : readings_(readings), load_(load), modulus_(modulus) {
    survey();
    for (size_t index = 0; index < pauses_.size(); ++index) measure(index, false);
    // Only pauses that no catch-up followed show that the meter rests at all.
    const auto is_proven = [](const Facts& pause) {
      return pause.end == End::seen && pause.is_small;
    };
    if (std::cmp_greater_equal(std::ranges::count_if(pauses_, is_proven), kRandomRestsMin)) {
      for (size_t index = 0; index < pauses_.size(); ++index) measure(index, true);
    }
    for (Facts& pause : pauses_) follow_catch_up(pause);
    find_witnesses();
  }

  std::vector<Pause> run(absl::FunctionRef<bool(const Pause&)> may_turn) {
    size_t ended = 0;
    size_t caught_up = 0;
    for (Facts& pause : pauses_) {
      pause.is_rest = is_rest(pause);
      if (pause.end != End::seen || pause.is_tick) continue;
      ++ended;
      caught_up += pause.is_rest ? 0 : 1;
    }
    // If the collector freezes this often, some of the witnesses are freezes too.
    const bool freezes_often = caught_up > 2 && is_share(caught_up, ended, kCommonShare);
    for (Facts& pause : pauses_) {
      if (!pause.is_rest || pause.end == End::open || pause.end == End::broken) continue;
      pause.is_rest =
          (!freezes_often || ends_plainly(pause)) && (!may_turn(pause) || is_habit(pause, 1));
    }
    return {pauses_.begin(), pauses_.end()};
  }

 private:
  const Reading& at(size_t index) const { return *readings_[index]; }
  bool is_break(size_t to) const { return (at(to).flags & kRiseUnknown) != 0; }
  double step_ns(size_t to) const { return elapsed_ns(at(to - 1), at(to)); }
  double rise(size_t to) const {
    const Amount amount = at(to).value - at(to - 1).value;
    return is_break(to) ? 0 : static_cast<double>(amount >= 0 ? amount : amount + modulus_);
  }
  double load_of(double amount, double length_ns) const {
    return amount / std::max(length_ns, load_.spacing_ns);
  }

  // Over the steps from `to` on, forwards or backwards, that make up the time between two changes.
  double load_from(size_t to, bool forwards) const {
    double amount = 0;
    double length_ns = 0;
    for (; to > 0 && to < readings_.size() && length_ns < load_.spacing_ns;
         forwards ? ++to : --to) {
      if (amount > 0 && length_ns + step_ns(to) > kPauseSpacings * load_.spacing_ns) break;
      amount += rise(to);
      length_ns += step_ns(to);
    }
    return load_of(amount, length_ns);
  }

  // The nearest steps from one reading towards another, while the register rises.
  std::vector<Step> steps_between(size_t from, size_t until) const {
    std::vector<Step> steps;
    while (from != until && steps.size() < kExactStepsMax + kCatchUpSteps) {
      const size_t to = from < until ? ++from : from--;
      if (rise(to) == 0) break;
      steps.push_back({rise(to), step_ns(to)});
    }
    return steps;
  }

  // A silence that is short beside the pause cannot hide its catch-up. A register that is sent on
  // change, and seldom otherwise, is not silent until it misses one of those `repeats`.
  End end_after(size_t last, double pause_ns, double repeats) const {
    if (last + 1 == readings_.size()) return End::open;
    if (is_break(last + 1)) return End::broken;
    const double usual_ns =
        std::max(pause_ns / 8, repeats > 1 ? kPauseSpacings * pause_ns / repeats : 0);
    return load_.is_silence(at(last), at(last + 1)) && step_ns(last + 1) > usual_ns ? End::silence
                                                                                    : End::seen;
  }

  // Finds the pauses, and learns how the meter runs between them.
  void survey() {
    std::vector<double> rises;
    std::vector<double> loads;
    for (size_t first = 0, last = 0; last < readings_.size(); first = ++last) {
      double repeats = 0;
      while (last + 1 < readings_.size() && at(last + 1).value == at(first).value) {
        repeats += static_cast<double>(at(++last).count);
      }
      const double length_ns = elapsed_ns(at(first), at(last));
      const bool pauses =
          repeats > 0 && length_ns * (1 + 1 / repeats) > kPauseSpacings * load_.spacing_ns;
      timetable_.note(at(first).time_ns, at(last).time_ns, pauses);
      const End end = end_after(last, length_ns, repeats);
      if (pauses && !(end == End::broken && is_break(last)))
        pauses_.push_back({{first, last}, end, length_ns});
      if (end != End::seen) continue;
      timetable_.note(at(last).time_ns, at(last + 1).time_ns, false);
      rises.push_back(rise(last + 1));
      // Every other step of a fast meter is too short to show its load.
      const double since_ns = elapsed_ns(at(first), at(last + 1));
      if (!pauses && since_ns > load_.spacing_ns / 2) {
        loads.push_back(load_of(rise(last + 1), since_ns));
        mean_ += load_of(rise(last + 1), step_ns(last + 1));
      }
    }
    tick_ = tick_of(rises);
    if (loads.empty()) return;
    mean_ /= static_cast<double>(loads.size());
    const auto of_rank = [&](size_t rank) {
      std::ranges::nth_element(loads, loads.begin() + rank);
      return loads[rank];
    };
    low_ = of_rank(loads.size() / 10);
    high_ = of_rank(loads.size() - 1 - std::min<size_t>(2, loads.size() / 2));
  }

  void measure(size_t index, bool rests) {
    Facts& pause = pauses_[index];
    pause.is_on_time = timetable_.working_ns(at(pause.first).time_ns, at(pause.last).time_ns) <=
                       std::min(pause.length_ns / 8, kClockSlackNs);
    if (pause.end == End::open || pause.end == End::broken) return;
    const size_t next = pause.last + 1;
    const double amount = rise(next);
    const double own_ns = std::max(step_ns(next), load_.spacing_ns);
    pause.load = amount / own_ns;
    const double before = load_from(pause.first, false);
    const double after = next + 1 < readings_.size() ? load_from(next + 1, true) : pause.load;
    const double beside = std::max(before, after);
    const Facts* later = index + 1 < pauses_.size() ? &pauses_[index + 1] : nullptr;
    pause.is_lone =
        later != nullptr && later->first == next && later->length_ns >= 2 * load_.spacing_ns;
    pause.stands_out =
        pause.is_lone ? kStandOutRatio : std::min(pause.load / beside, kStandOutRatio);

    // A meter that is not known to rest may have had its quiet hours meanwhile.
    const double low = std::max(low_, rests ? 0.9 * std::min(before, after) : 0);
    const double hidden_ns = pause.length_ns + step_ns(next) - own_ns;
    const bool makes_up =
        amount >= low * ((pause.end == End::seen ? own_ns : 0) + kCatchUpShareMin * hidden_ns);
    pause.is_tick = amount < (makes_up ? kOneTick : kTwoTicks) * tick_;
    pause.is_small = pause.is_tick || !makes_up;
    pause.may_catch_up =
        pause.load > kAlikeRatio * high_ && amount <= kAlikeRatio * high_ * (own_ns + hidden_ns);

    const size_t since = index > 0 ? pauses_[index - 1].last : 0;
    const size_t until = later != nullptr ? later->first : readings_.size() - 1;
    pause.is_amid_work =
        pause.length_ns < kNightNs &&
        (elapsed_ns(at(since), at(until)) > 3 * pause.length_ns || timetable_.mostly_works());
    pause.interrupts = pause.is_amid_work && !pause.is_small && pause.load > kAlikeRatio * beside;
  }

  // A heater that a time switch holds back each day makes up for it over several steps too.
  void follow_catch_up(Facts& pause) const {
    if (pause.end == End::open || pause.end == End::broken) return;
    const double step = step_ns(pause.last + 1);
    const CatchUp catch_up = find_catch_up(
        steps_between(pause.first, 0), steps_between(pause.last, readings_.size() - 1),
        pause.length_ns + std::min(step - load_.spacing_ns, 0.0));
    // An ordinary step that happens to be high does not make a steep catch-up a gentle one.
    size_t end = pause.last + catch_up.steps;
    while (end > pause.last + 1 && kReheatRatio * load_of(rise(end), step_ns(end)) < pause.load)
      --end;
    const double catch_up_ns = elapsed_ns(at(pause.last), at(end));
    const bool may_reheat = catch_up.steps > 1 && (pause.length_ns >= kNightNs ||
                                                   kReheatRatio * catch_up_ns >= pause.length_ns);
    if (may_reheat && pause.is_on_time && ends_daily(pause)) return;
    pause.is_exact = catch_up.is_exact;
    if (catch_up.steps <= 1) return;
    pause.lagging = catch_up.steps - 1;
    pause.is_tick &= !pause.is_exact;
    pause.is_small = pause.is_tick;
    // Its first rise need not stand out from the second, which catches up too.
    pause.interrupts |= pause.is_amid_work && !pause.is_small && !may_reheat;
  }

  // A collector may freeze by the clock too, as during a nightly backup.
  void find_witnesses() {
    const bool is_restless = rests_at_random();
    std::vector<Facts*> freezes;
    for (Facts& pause : pauses_) {
      const auto compares = [&](const Facts& other) {
        return other.is_on_time && other.length_ns <= 2 * pause.length_ns &&
               pause.length_ns <= 2 * other.length_ns;
      };
      const auto interrupts_alike = [&](const Facts& other) {
        return compares(other) && other.interrupts;
      };
      // The readings may have begun in the middle of a freeze.
      const auto rests_alike = [&](const Facts& other) {
        return compares(other) && !other.interrupts && other.first > 0;
      };
      const auto comes = [&](const auto& is_alike, double share) {
        return is_daily(pause, is_alike, share, load_.spacing_ns / 2);
      };
      if (!pause.is_on_time || pause.is_tick || pause.length_ns >= kNightNs) continue;
      pause.is_backup = comes(interrupts_alike, kBackupDaysShare) ||
                        (pause.interrupts && comes(interrupts_alike, kDailyShare) &&
                         !comes(rests_alike, kOneDayShare));
      if (pause.is_backup || is_common(pause, compares, &Facts::interrupts, 0.5)) {
        freezes.push_back(&pause);
      }
    }
    for (Facts& pause : pauses_) {
      const bool is_random = is_restless && !pause.is_on_time && !pause.is_exact;
      pause.is_witness = pause.end == End::seen &&
                         (pause.is_small || (is_random && pause.load <= kAlikeRatio * high_));
    }
    for (Facts* pause : freezes) pause->is_on_time = false;
    for (Facts& pause : pauses_) {
      pause.is_witness |=
          pause.end == End::seen && pause.is_on_time && (!pause.may_catch_up || ends_daily(pause));
    }
  }

  // One rise of a pump may be a catch-up. But if many pauses at any time of day end with rises that
  // are on average hardly larger than its others, they held nothing back.
  bool rests_at_random() const {
    size_t count = 0;
    double sum = 0;
    for (const Facts& pause : pauses_) {
      if (pause.end != End::seen || pause.is_on_time || pause.is_tick) continue;
      ++count;
      sum += pause.load;
    }
    return count >= kWorkingChanges && sum <= kPauseSpacings * mean_ * static_cast<double>(count);
  }

  // Whether a pause like it ends at that time on a third of the days within a week.
  bool ends_daily(const Facts& pause) const {
    const auto is_alike = [&](const Facts& other) { return 2 * other.load >= pause.load; };
    return is_daily(pause, is_alike, kDailyShare, load_.spacing_ns);
  }

  template <class Alike>
  bool is_daily(const Facts& pause, Alike is_alike, double share, double slack_min_ns) const {
    const auto end_ns = [&](const Facts& one) { return elapsed_ns(at(0), at(one.last)); };
    const double slack_ns = std::max(std::min(pause.length_ns / 8, kClockSlackNs), slack_min_ns);
    size_t days = 0;
    size_t alike = 0;
    for (int day = -7; day <= 7; ++day) {
      const double then_ns = end_ns(pause) + day * kDayNs;
      if (day == 0 || then_ns < 0 || then_ns > elapsed_ns(at(0), *readings_.back())) continue;
      ++days;
      const auto first = std::ranges::lower_bound(pauses_, then_ns - slack_ns, {}, end_ns);
      const auto end = std::ranges::upper_bound(pauses_, then_ns + slack_ns, {}, end_ns);
      alike += std::any_of(first, end, is_alike) ? 1 : 0;
    }
    return is_share(alike, days, share);
  }

  static bool is_share(size_t part, size_t all, double share) {
    return static_cast<double>(part) >= share * static_cast<double>(all);
  }

  // Whether this share of the other pauses that it `compares` with pass the test.
  template <class Compares, class Test>
  bool is_common(const Facts& pause, Compares compares, Test test, double share,
                 size_t count_min = 2) const {
    const size_t index = &pause - pauses_.data();
    const size_t end = std::min(index + kPeersEachSide, pauses_.size());
    size_t all = 0;
    size_t count = 0;
    for (size_t other = index - std::min(index, kPeersEachSide); other < end; ++other) {
      if (other == index || !std::invoke(compares, pauses_[other])) continue;
      ++all;
      count += std::invoke(test, pauses_[other]) ? 1 : 0;
    }
    return count >= count_min && is_share(count, all, share);
  }

  // A rise that stands out may be the catch-up of a freeze that ran on into a rest. After weeks, it
  // is rather a trial run.
  bool ends_plainly(const Facts& pause) const {
    const bool stands_out = pause.stands_out >= kStandOutRatio && !is_idle(pause);
    return pause.is_tick || (pause.is_small && !stands_out && pause.load <= kAlikeRatio * high_);
  }

  bool ends_as_rests_do(const Facts& pause) const {
    if (pause.is_exact && (pause.length_ns < kNightNs || !pause.is_on_time)) return false;
    if (pause.is_backup) return false;
    size_t rests_min = pause.is_small ? 1 : kRandomRestsMin;
    if (pause.interrupts || pause.lagging > 0) rests_min = kHabitRestsMin;
    if (pause.load <= kAlikeRatio * high_ && (pause.is_on_time || is_habit(pause, rests_min)) &&
        (!pause.is_lone || is_common(pause, is_witness, &Facts::is_lone, 0))) {
      return true;
    }
    const auto compares = [&](const Facts& other) {
      return other.is_witness &&
             (pause.is_witness || other.length_ns <= kLongerPeerMax * pause.length_ns) &&
             (!other.is_small || other.length_ns * kShorterPeerMax >= pause.length_ns);
    };
    // Bursts vary more than loads do.
    const auto ends_alike = [&](const Facts& other) {
      return (other.is_lone || !pause.is_lone) && 1.5 * other.load >= pause.load &&
             1.5 * other.stands_out >= pause.stands_out;
    };
    return is_common(pause, compares, ends_alike,
                     pause.is_on_time ? kCommonShareOnTime : kCommonShare);
  }

  // Whether the meter is used to a rest of this length, by its timetable or at any time.
  bool is_habit(const Facts& pause, size_t random_rests_min) const {
    const auto compares = [&](const Facts& other) {
      return 2 * other.length_ns >= pause.length_ns &&
             (pause.is_on_time ||
              (!other.is_on_time && other.length_ns <= kLongerPeerMax * pause.length_ns));
    };
    return pause.is_on_time
               ? is_common(pause, compares, is_witness, 0, 1)
               : is_common(pause, compares, is_witness, kCommonShare, random_rests_min);
  }

  // A silence hides any catch-up. So the meter must be one that stops at this time of day, unless
  // it took next to nothing.
  bool rests_until_silence(const Facts& pause) const {
    if (!pause.is_on_time) return false;
    const auto compares = [&](const Facts& other) {
      return other.is_witness && 2 * other.length_ns >= pause.length_ns;
    };
    const auto starts_alike = [&](const Facts& other) {
      const double apart_ns = static_cast<double>(at(other.first).time_ns) -
                              static_cast<double>(at(pause.first).time_ns);
      return std::abs(std::remainder(apart_ns, kDayNs)) <= kClockSlackNs;
    };
    const auto ends_in_silence = [](const Facts& other) { return other.end == End::silence; };
    const bool is_sent_on_change =
        is_common(pause, &Facts::is_on_time, ends_in_silence, kCommonShareOnTime);
    const double plain = is_sent_on_change ? kAlikeRatio * high_ * load_.spacing_ns : 0;
    if (rise(pause.last + 1) < std::max(kTwoTicks * tick_, plain)) return true;
    return timetable_.working_ns(at(pause.last).time_ns, at(pause.last + 1).time_ns) > 0 &&
           is_common(pause, compares, starts_alike, 2 * kCommonShare, 1);
  }

  bool is_rest(const Facts& pause) const {
    if (pause.end == End::seen) return ends_plainly(pause) || ends_as_rests_do(pause);
    if (pause.end != End::silence)
      return (is_idle(pause) && pause.end == End::open) || is_habit(pause, kRandomRestsMin);
    const double most = load_.at_peak(at(pause.last), at(pause.last + 1)) + load_.burst();
    return rise(pause.last + 1) <= most &&
           (is_idle(pause) ? pause.is_small : rests_until_silence(pause));
  }

  const Readings& readings_;
  const MeterLoad& load_;
  const Amount modulus_;
  std::vector<Facts> pauses_;
  Timetable timetable_;
  double tick_ = 0;
  double low_ = 0;  // loads while it runs
  double mean_ = 0;
  double high_ = 0;
};

}  // namespace

std::vector<Pause> judge_pauses(const Readings& readings, const MeterLoad& load, Amount modulus,
                                absl::FunctionRef<bool(const Pause&)> may_turn) {
  return PauseJudge(readings, load, modulus).run(may_turn);
}

}  // namespace weir
