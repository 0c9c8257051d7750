#include "link/outbox_gauge.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace weir {
namespace {

constexpr Duration kPickUpMax = 60s;
constexpr Duration kVisitMemory = 150s;  // two of the slowest pick-ups
constexpr Duration kPassedOverLife = 5min;

// For each file. Together they keep a link that is slower than configured about 80% busy.
constexpr double kFall = 0.8;
constexpr double kClimb = 1.01;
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

void OutboxGauge::wrote(std::string name, uint64_t bytes, Duration began, Duration now) {
  entries_.push_back({std::move(name), bytes, now});
  const Duration elapsed = std::max(now - wrote_at_.value_or(now), plan_.tick);
  wrote_at_ = now;
  written_bytes_per_s_ = smooth(written_bytes_per_s_, bytes / to_seconds(elapsed), elapsed, 1s);
  // An upload that is slow to finish is a queue too.
  adapt(std::max(overdue_, now - began), elapsed);
}

std::vector<std::string> OutboxGauge::observe(const std::vector<std::string>& waiting,
                                              Duration now) {
  const Duration wait = longest_wait(now);
  const size_t taken = forget_taken(waiting, now);
  if (!remove_after_) {
    learn_pick_up(taken, wait, now);
    overdue_ = std::max(longest_wait(now) - pick_up_ * 11 / 10, Duration{});
  }
  std::vector<std::string> stale;
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool useless = remove_after_ || entry.passed_over;
    if (!useless || now - entry.since < remove_after_.value_or(kPassedOverLife)) return false;
    stale.push_back(entry.name);
    return true;
  });
  return stale;
}

size_t OutboxGauge::forget_taken(const std::vector<std::string>& waiting, Duration now) {
  std::set<std::string_view> strangers(waiting.begin(), waiting.end());
  std::deque<Entry> left;
  size_t taken = 0;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (strangers.erase(entry->name) == 0) {
      ++taken;
      continue;
    }
    entry->passed_over |= taken > 0;
    left.push_front(std::move(*entry));
  }
  // An earlier sender's files are ahead in the queue just the same.
  for (const std::string_view name : strangers) left.push_back({std::string(name), 0, now});
  entries_ = std::move(left);
  return taken;
}

Duration OutboxGauge::longest_wait(Duration now) const {
  const auto next = std::ranges::find(entries_, false, &Entry::passed_over);
  return next == entries_.end() ? Duration{} : now - next->since;
}

// A poller takes nothing for a while and then several files at once, again and again. A slow link
// takes them one by one, and a stall ends only once.
void OutboxGauge::learn_pick_up(size_t taken, Duration wait, Duration now) {
  if (taken > 1 && quiet_since_) {
    // A diode that wants two unchanged scans makes a file wait for two of its pauses.
    const Duration quiet = now - *quiet_since_ + plan_.tick;
    visits_.push_back({now, std::min({wait, 2 * quiet + plan_.tick, kPickUpMax})});
  }
  if (taken > 0 || longest_wait(now) == Duration{}) {
    quiet_since_.reset();
  } else if (!quiet_since_) {
    quiet_since_ = now;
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
    allowance_ = mean_allowance_ = plan_.budget.link_bytes_per_s();
  }
  pick_up_ = second;
}

void OutboxGauge::adapt(Duration delay, Duration elapsed) {
  const double link = plan_.budget.link_bytes_per_s();
  if (delay > std::max<Duration>(plan_.tick * 3 / 2, 100ms)) {
    allowance_ = kFall * std::min(allowance_, 1.5 * written_bytes_per_s_);
  } else {
    allowance_ *= kClimb;
  }
  allowance_ = std::clamp(allowance_, link * kAllowanceShareMin, link);
  mean_allowance_ = smooth(mean_allowance_, allowance_, std::min(elapsed, 2 * plan_.tick), 20s);
}

bool OutboxGauge::full() const {
  uint64_t bytes = plan_.budget.file_bytes_max;
  for (const Entry& entry : entries_) bytes += entry.bytes;
  return overdue_ > patience() || (bytes > bytes_max_ && !entries_.empty());
}

}  // namespace weir
