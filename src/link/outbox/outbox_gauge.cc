#include "link/outbox/outbox_gauge.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace weir {
namespace {

constexpr Duration kPickUpMax = 60s;
constexpr Duration kVisitMemory = 150s;  // two of the slowest pick-ups
constexpr Duration kStallAfter = 30s;
constexpr Duration kPassedOverLife = 5min;

// While files queue, the diode takes all that it can, and the allowance falls to this share of
// that, by this factor a file.
constexpr double kFall = 0.75;
constexpr double kClimb = 1.02;  // with each file, while none queue
// Each climb past a slow link's rate delays live spans for a second, so climbs must be rare.
constexpr double kCeilingShare = 0.95;
constexpr Duration kCeilingLife = 2min;
// A diode may be short of files a second rather than bytes; the carousels must not stop for that.
constexpr double kAllowanceShareMin = 1.0 / 64;

double smooth(double mean, double sample, Duration elapsed, Duration memory) {
  return sample + (mean - sample) * std::exp(-to_seconds(elapsed) / to_seconds(memory));
}

}  // namespace

OutboxGauge::OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after)
    : plan_(plan),
      bytes_max_(bytes_max),
      remove_after_(remove_after),
      allowance_(plan.budget.link_bytes_per_s()),
      mean_allowance_(allowance_) {}

void OutboxGauge::wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began,
                        Duration now) {
  entries_.push_back({std::move(name), bytes, now});
  const Duration tolerated =
      in_backlog ? patience() * 3 / 4 : std::max<Duration>(plan_.tick * 3 / 2, 100ms);
  // An upload that is slow to finish is a queue too.
  const Duration delay = std::max(overdue_, now - began);
  const Duration delay_before = std::exchange(delay_, delay);
  if (in_backlog || (ceiling_ && now >= ceiling_->until)) ceiling_.reset();
  // A slow link's queue grows file by file. A stalled upload comes out of nothing.
  const bool grew = delay_before > tolerated / 2 && delay_before <= tolerated;
  if (delay > tolerated && grew && !in_backlog) learn_ceiling(now);
  adapt(delay > tolerated, std::max(plan_.tick, now - began));
}

std::vector<std::string> OutboxGauge::observe(const std::vector<std::string>& waiting,
                                              Duration now) {
  const Duration wait = longest_wait(now);
  const Taken taken = forget_taken(waiting, now);
  if (!remove_after_) {
    learn_pick_up(taken, wait, now);
    overdue_ = std::max(longest_wait(now) - pick_up_ * 11 / 10, Duration{});
  }
  measure(taken, now);
  std::vector<std::string> stale;
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool useless = remove_after_ || entry.passed_over;
    if (!useless || now - entry.since < remove_after_.value_or(kPassedOverLife)) return false;
    stale.push_back(entry.name);
    return true;
  });
  return stale;
}

OutboxGauge::Taken OutboxGauge::forget_taken(const std::vector<std::string>& waiting,
                                             Duration now) {
  std::set<std::string_view> strangers(waiting.begin(), waiting.end());
  std::deque<Entry> left;
  Taken taken;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (strangers.erase(entry->name) == 0) {
      ++taken.files;
      taken.bytes += entry->bytes;
      taken.largest_bytes = std::max(taken.largest_bytes, entry->bytes);
      continue;
    }
    entry->passed_over |= taken.files > 0;
    left.push_front(std::move(*entry));
  }
  // An earlier sender's files are ahead in the queue just the same.
  for (const std::string_view name : strangers) left.push_back({std::string(name), 0, now});
  entries_ = std::move(left);
  return taken;
}

void OutboxGauge::measure(const Taken& taken, Duration now) {
  const Duration elapsed = std::max(now - observed_at_.value_or(now), plan_.tick / 2);
  observed_at_ = now;
  taken_bytes_per_s_ = smooth(taken_bytes_per_s_, taken.bytes / to_seconds(elapsed), elapsed,
                              std::max<Duration>(12 * plan_.tick, pick_up_));
  if (taken.files > 0 || longest_wait(now) == Duration{}) {
    quiet_since_.reset();
  } else if (!quiet_since_) {
    quiet_since_ = now;
  } else if (now - *quiet_since_ > kStallAfter) {
    forget_rate();  // a stall says nothing about the rate
  }
}

Duration OutboxGauge::longest_wait(Duration now) const {
  const auto next = std::ranges::find(entries_, false, &Entry::passed_over);
  return next == entries_.end() ? Duration{} : now - next->since;
}

// A poller takes nothing for a while and then much at once, again and again. A slow link never
// takes more than its rate and the file that it has begun, and a stall ends only once.
void OutboxGauge::learn_pick_up(const Taken& taken, Duration wait, Duration now) {
  const double steady_bytes = taken_bytes_per_s_ * to_seconds(plan_.tick);
  if (quiet_since_ && static_cast<double>(taken.bytes - taken.largest_bytes) > 1.5 * steady_bytes) {
    // A diode that wants two unchanged scans makes a file wait for two of its pauses.
    const Duration quiet = now - *quiet_since_ + plan_.tick;
    visits_.push_back({now, std::min({wait, 2 * quiet + plan_.tick, kPickUpMax})});
  }
  while (!visits_.empty() && now - visits_.front().at > kVisitMemory) visits_.pop_front();

  Duration longest{};
  Duration second{};
  for (const Visit& visit : visits_) {
    second = std::max(second, std::min(longest, visit.wait));
    longest = std::max(longest, visit.wait);
  }
  // What looked like a slow link until now was only the diode's rhythm.
  if (second > 2 * pick_up_ + 4 * plan_.tick) {
    forget_rate();
    mean_allowance_ = allowance_;
  }
  pick_up_ = second;
}

// A queue has just begun. That shows the link's rate only if the allowance was climbing, well below
// the configured rate, and was all in use. Otherwise the diode may only have been late once.
void OutboxGauge::learn_ceiling(Duration now) {
  const bool climbing = !ceiling_ && allowance_ < kFall * plan_.budget.link_bytes_per_s();
  if (climbing && taken_bytes_per_s_ > allowance_ * 2 / 3) {
    ceiling_ = {kCeilingShare * taken_bytes_per_s_, now + kCeilingLife};
  }
}

void OutboxGauge::forget_rate() {
  allowance_ = plan_.budget.link_bytes_per_s();
  ceiling_.reset();
}

void OutboxGauge::adapt(bool queueing, Duration elapsed) {
  const double link = plan_.budget.link_bytes_per_s();
  if (queueing) {
    allowance_ = std::clamp(kFall * taken_bytes_per_s_, kFall * allowance_, allowance_);
  } else {
    allowance_ = std::min(allowance_ * kClimb, ceiling_ ? ceiling_->bytes_per_s : link);
  }
  allowance_ = std::clamp(allowance_, link * kAllowanceShareMin, link);
  mean_allowance_ = smooth(mean_allowance_, allowance_, elapsed, 20s);
}

void OutboxGauge::grant(Credit& credit, Duration elapsed) const {
  // Of a time without files only the least allowance is made up for, or each pause would end in a
  // burst that causes the next.
  const double least_share = plan_.budget.link_bytes_per_s() * kAllowanceShareMin / allowance_;
  const Duration made_up = from_seconds(to_seconds(std::min<Duration>(elapsed, 10s)) * least_share);
  credit.earn(allowance_, elapsed, std::max(plan_.tick * 3 / 2, made_up));
}

bool OutboxGauge::full() const {
  uint64_t bytes = plan_.file_bytes_max;
  for (const Entry& entry : entries_) bytes += entry.bytes;
  return overdue_ > patience() || (bytes > bytes_max_ && !entries_.empty());
}

}  // namespace weir
