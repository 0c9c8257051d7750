#include "link/outbox/outbox_gauge.h"

#include <algorithm>
#include <cmath>

namespace weir {
namespace {

constexpr Duration kStallAfter = 30s;
// A server may turn files down for a moment only, and smaller files may not carry the live data.
constexpr Duration kRefusalLifeMin = 3s;
constexpr Duration kRefusalLifeMax = 10min;
constexpr Duration kToleratedMin = 70ms;
// A file may be held up on its way out, and then wait behind one that was.
constexpr int kJittersTolerated = 2;
// One keeps the diode busy while the next is written. The second lets a diode that polls show it.
constexpr size_t kQueuedFilesMax = 2;
constexpr Duration kSlowPickUp = 1s;  // see VisitPacer
constexpr double kFallenTo = 0.7;     // of a quick poller's best rate
constexpr int kFilesInAVisitMin = 3;
constexpr double kRisingBy = 1.2;  // from one trial of a spacing to the next
// In this time the pacer regains its rate, if fewer files are what a quick poller needs.
constexpr int kSpacingTrialTicks = 140;
// Of the outbox, what files may fill that wait for link.remove_after.
constexpr double kHeldShare = 0.9;

}  // namespace

OutboxGauge::OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after)
    : plan_(plan),
      bytes_max_(bytes_max),
      files_(remove_after),
      pick_ups_(plan.tick),
      jitter_(plan.tick),
      spacing_(plan.tick),
      pacer_(plan.tick,
             {plan.budget.link_bytes_per_s(), static_cast<double>(largest_file_bytes())}),
      while_prompt_(pacer_) {
  pacer_.set_top(top());
}

void OutboxGauge::begin_file(Duration now) {
  began_at_ = now;
  if (now - refused_at_ > refusal_life_) refused_bytes_.reset();
}

void OutboxGauge::wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began,
                        Duration now) {
  files_.add(std::move(name), bytes, now);
  overdue_files_ += take_gap_ ? 1 : 0;  // the next listing may come after the next file
  // A file still waits a tick after it was written, or this one's upload has outlasted a tick.
  const Duration tolerated =
      std::max(plan_.tick, kToleratedMin) * (in_backlog ? 2 : 1) + kJittersTolerated * jitter();
  const bool is_late = overdue_ > tolerated - plan_.tick / 2 || now - began > tolerated * 9 / 8;
  if (polls_seldom() && !is_late) pacer_.release();
  pacer_.wrote(bytes, is_late, now);
}

std::vector<std::string> OutboxGauge::observe(const std::vector<OutboxFile>& listing,
                                              Duration now) {
  const Duration wait = files_.longest_wait(now);
  const bool were_kept = files_.kept_for().has_value();
  const TakenFiles taken = files_.forget_taken(listing, now);
  measure(taken, now);
  overdue_ = {};
  overdue_files_ = 0;
  if (files_.sees_takes(now)) {
    learn_pick_up(taken, wait, now);
    const Duration wait_max = pick_ups_.wait_max();
    overdue_ = std::max(files_.longest_wait(now) - wait_max, Duration{});
    overdue_files_ = files_.count_waiting_for(wait_max, now);
  }
  if (taken.files > 0) {
    // While no file waited, the diode had no turn to miss.
    const Duration gap = std::min(now - std::exchange(took_at_, now), wait);
    take_gap_ = overdue_files_ > 0 ? std::optional(gap) : std::nullopt;
    pacer_.took(taken.files, taken.bytes, files_.count(), now);
  }
  if (were_kept && !files_.kept_for()) forget_rate();
  if (visit_pacer_) {
    spacing_ = std::max(visit_pacer_->spacing(pick_up(), largest_file_bytes()), plan_.tick);
    polled_at_ = now;
  } else {
    space_for_quick_poller(now);
  }
  pacer_.set_top(top());
  return files_.forget_stale(now, 2 * pick_up() + 2 * interval() + 1s);
}

std::vector<std::string> OutboxGauge::tidy(const std::vector<OutboxFile>& listing, Duration now) {
  files_.forget_taken(listing, now);
  return files_.forget_stale(now, {});
}

void OutboxGauge::too_large(uint64_t bytes, Duration now) {
  if (!refused_bytes_) {
    const bool is_back = now - refused_at_ < 2 * kRefusalLifeMax;
    refusal_life_ = std::clamp(is_back ? 8 * refusal_life_ : 0s, kRefusalLifeMin, kRefusalLifeMax);
  }
  refused_bytes_ = std::min(bytes, refused_bytes_.value_or(bytes));
  refused_at_ = now;
  pacer_.set_top(top());
}

void OutboxGauge::limit(std::optional<double> bytes_per_s) {
  if (std::exchange(limit_, bytes_per_s) != bytes_per_s) pacer_.set_top(top());
}

void OutboxGauge::measure(const TakenFiles& taken, Duration now) {
  const Duration elapsed = std::max(now - observed_at_.value_or(now), plan_.tick / 2);
  observed_at_ = now;
  const Duration memory = std::max<Duration>(12 * interval(), pick_up());
  const double weight = 1 - std::exp(-to_seconds(elapsed) / to_seconds(memory));
  taken_bytes_per_s_ += weight * (taken.bytes / to_seconds(elapsed) - taken_bytes_per_s_);
}

void OutboxGauge::learn_pick_up(const TakenFiles& taken, Duration wait, Duration now) {
  const Duration before = pick_up();
  const bool polled_seldom = polls_seldom();
  const PickUpMeter::Sighting sighting =
      pick_ups_.observe(taken, wait, files_.longest_wait(now) == Duration{}, now);
  if (polls_seldom() && !polled_seldom) visit_pacer_.emplace(pacer_.found_bytes_per_s());
  polls_seldom() ? visit_pacer_->observe(sighting) : visit_pacer_.reset();
  // The visits were stalls, so the rate that they gave was never the diode's.
  if (polled_seldom && !polls_seldom() && pick_ups_.is_prompt()) {
    if (while_prompt_.found_bytes_per_s() > pacer_.found_bytes_per_s()) pacer_ = while_prompt_;
    spacing_ = plan_.tick;
    best_polled_bytes_per_s_ = 0;
  }
  if (!polls_seldom() && pick_ups_.is_prompt() && taken.files > 0) while_prompt_ = pacer_;
  // A stall says nothing about the rate, and what looked like a slow link may have been a rhythm.
  const bool learnt = pick_up() > 2 * before + 4 * plan_.tick;
  if (learnt || polls_seldom() != polled_seldom || pick_ups_.quiet_for(now) > kStallAfter) {
    forget_rate();
  }
}

bool OutboxGauge::polls_seldom() const { return pick_up() >= kSlowPickUp; }

// If it is the number of files that makes a visit long, then a lower allowance only makes them
// smaller, and the rate keeps falling. Fewer files end that. If no spacing does, it is the diode's
// own rate that has fallen.
void OutboxGauge::space_for_quick_poller(Duration now) {
  const bool polls = pick_up() >= 2 * kFilesInAVisitMin * plan_.tick;
  if (!polls && now < polled_at_ + kStallAfter) return;
  if (polls) polled_at_ = now;
  const double rate = polls ? mean_allowance_bytes_per_s() : 0;
  best_polled_bytes_per_s_ =
      std::max(best_polled_bytes_per_s_, std::min(rate, rate_max_bytes_per_s()));
  const bool has_fallen = rate < kFallenTo * best_polled_bytes_per_s_;
  if (polls && (!has_fallen || now < spaced_at_ + kSpacingTrialTicks * plan_.tick)) return;
  spaced_at_ = now;
  const bool is_rising = rate > kRisingBy * std::exchange(spaced_bytes_per_s_, rate);
  // The pick-up wavers, so a spacing near the widest counts as that.
  if (const Duration widest = pick_up() / kFilesInAVisitMin; polls && spacing_ < widest * 3 / 4) {
    spacing_ = std::min(2 * spacing_, widest);
    return;
  }
  if (polls && is_rising) return;
  spacing_ = plan_.tick;
  best_polled_bytes_per_s_ = rate;
}

void OutboxGauge::forget_rate() {
  pacer_.set_top(top());
  pacer_.forget();
}

Pacer::Top OutboxGauge::top() const {
  double rate = rate_max_bytes_per_s();
  if (visit_pacer_) {
    const double least = kUsualHeadBytes / to_seconds(plan_.tick);
    rate = std::min(rate, std::max(visit_pacer_->bytes_per_s(), least));
  }
  const auto largest = static_cast<double>(largest_file_bytes());
  return {rate, largest, std::min<double>(largest, plan_.file_bytes_max)};
}

uint64_t OutboxGauge::largest_file_bytes() const {
  const uint64_t bytes =
      std::min(plan_.file_room_bytes, std::max(bytes_max_ / 4, plan_.file_bytes_max));
  if (!refused_bytes_) return bytes;
  return std::min(bytes, std::max(*refused_bytes_, kSmallFileBytes) / 2);
}

uint64_t OutboxGauge::file_bytes_max() const {
  const double ticks = to_seconds(interval() + jitter()) / to_seconds(plan_.tick);
  return std::min(largest_file_bytes(), static_cast<uint64_t>(plan_.file_bytes_max * ticks));
}

void OutboxGauge::grant(Credit& credit, Duration elapsed, double share) const {
  credit.earn(share * pacer_.grant(elapsed), 1s, 1500ms);
}

double OutboxGauge::rate_max_bytes_per_s() const {
  double rate = plan_.budget.link_bytes_per_s();
  rate = std::min(rate, limit_.value_or(rate));
  if (refused_bytes_) rate = std::min(rate, largest_file_bytes() / to_seconds(plan_.tick));
  if (!files_.kept_for()) return rate;
  // Any more would fill the outbox with files that wait to be removed, and stop live data too.
  const Duration held_for = *files_.kept_for() + pick_up() + 2 * plan_.tick + 1s;
  const uint64_t room = bytes_max_ - std::min(file_bytes_max(), bytes_max_ / 2);
  return std::min(rate, kHeldShare * static_cast<double>(room) / to_seconds(held_for));
}

Duration OutboxGauge::patience() const { return std::max<Duration>(4 * pacer_.crossing(), 400ms); }

bool OutboxGauge::is_busy() const {
  if (take_gap_ && overdue_files_ >= kQueuedFilesMax) return true;
  return spacing_ > plan_.tick && began_at_ &&
         *observed_at_ - *began_at_ + plan_.tick / 2 < spacing_;
}

bool OutboxGauge::is_blocked() const {
  // At the rate for files that are kept, none is as large as half the outbox.
  const uint64_t next_bytes =
      std::min(file_bytes_max(), files_.kept_for() ? bytes_max_ / 2 : UINT64_MAX);
  if (files_.bytes() && *files_.bytes() + next_bytes > bytes_max_) return true;
  // Files wait long for a diode that takes few, but it has stalled only if it misses its turns.
  const bool is_slow = take_gap_ && overdue_files_ <= kQueuedFilesMax &&
                       *observed_at_ - took_at_ < 3 * std::max(*take_gap_, pacer_.crossing());
  return !is_slow && overdue_ > std::max<Duration>(4 * plan_.tick, 400ms);
}

}  // namespace weir
