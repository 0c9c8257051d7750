#include "link/outbox/outbox_gauge.h"

#include <algorithm>
#include <cmath>

namespace weir {
namespace {

constexpr Duration kStallAfter = 30s;
constexpr Duration kPassedOverLife = 5min;
constexpr Duration kHeldAgainMax = 30s;
constexpr Duration kReadPauseMax = 150s;  // two of the slowest pick-ups
// A server may turn files down for a moment only, and smaller files may not carry the live data.
constexpr Duration kRefusalLifeMin = 3s;
constexpr Duration kRefusalLifeMax = 10min;

// While files queue, the diode takes all that it can, and the allowance falls to this share of
// that, by this factor a file.
constexpr double kFall = 0.75;
constexpr double kClimb = 1.02;  // with each file, while none queue
// Each climb past a slow link's rate delays live spans for a second, so climbs must be rare.
constexpr double kCeilingShare = 0.95;
constexpr Duration kCeilingLife = 2min;
constexpr Duration kSlowSpellGap = 30s;  // without a ceiling, which ends a spell
// But without ample room for echoes, a lost file delays far more than a climb does. The sender then
// also plans sooner with a rate that has risen.
constexpr Duration kStarvedCeilingLife = 2s;
constexpr double kStarvedClimb = 1.06;
constexpr Duration kStarvedMeanMemory = 2s;
constexpr int kGrowingFiles = 3;
// A diode that polls this seldom shows a queue too late to steer by. But each visit shows how fast
// it can take files, and the allowance is this share of that.
constexpr Duration kSlowPickUp = 1s;
constexpr double kVisitShare = 0.85;
constexpr Duration kMeanMemory = 20s;
constexpr int kIntervalFiles = 32;
// A diode may be short of files a second rather than bytes; the carousels must not stop for that.
constexpr double kAllowanceShareMin = 1.0 / 64;
// Of the outbox, what files may fill that wait for link.remove_after.
constexpr double kHeldShare = 0.9;

double smooth(double mean, double sample, Duration elapsed, Duration memory) {
  return sample + (mean - sample) * std::exp(-to_seconds(elapsed) / to_seconds(memory));
}

}  // namespace

OutboxGauge::OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after)
    : plan_(plan),
      bytes_max_(bytes_max),
      remove_after_(remove_after),
      pick_ups_(plan.tick),
      mean_interval_(plan.tick),
      mean_granted_(plan.tick),
      allowance_(rate_max_bytes_per_s()),
      mean_allowance_(allowance_) {}

void OutboxGauge::begin_file(Duration now) {
  Duration elapsed = std::max(now - began_at_.value_or(now), plan_.tick);
  // A longer time without files was a stall, or another node's turn to send.
  if (elapsed > kStallAfter) elapsed = plan_.tick;
  began_at_ = now;
  if (now - refused_at_ > refusal_life_) refused_bytes_.reset();
  mean_granted_ += (granted_time(elapsed) - mean_granted_) / kIntervalFiles;
  mean_interval_ += (elapsed - mean_interval_) / kIntervalFiles;
  const double share = to_seconds(mean_granted_) / to_seconds(mean_interval_);
  const bool rises_soon = is_starved() && allowance_ * share > mean_allowance_;
  mean_allowance_ = smooth(mean_allowance_, allowance_ * share, elapsed,
                           rises_soon ? kStarvedMeanMemory : kMeanMemory);
}

void OutboxGauge::wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began,
                        Duration now) {
  entries_.push_back({std::move(name), bytes, now});
  const Duration tolerated =
      in_backlog ? patience() * 3 / 4 : std::max<Duration>(plan_.tick * 3 / 2, 100ms);
  // An upload that is slow to finish is a queue too.
  const Duration delay = std::max(overdue_, now - began);
  if (ceiling_) {
    capped_at_ = now;
    if (in_backlog || now >= ceiling_->found_at + ceiling_life(*ceiling_)) ceiling_.reset();
  }
  // A slow link's queue grows file by file. A stalled upload comes out of nothing.
  if (delay > tolerated && nearly_late_ >= kGrowingFiles && !in_backlog) learn_ceiling(now);
  nearly_late_ = delay > tolerated / 2 && delay <= tolerated ? nearly_late_ + 1 : 0;
  adapt(delay > tolerated);
}

std::vector<std::string> OutboxGauge::observe(const std::vector<OutboxFile>& listing,
                                              Duration now) {
  const Duration wait = longest_wait(now);
  const TakenFiles taken = forget_taken(listing, now);
  measure(taken, now);
  if (sees_takes(now)) {
    learn_pick_up(taken, wait, now);
    overdue_ = std::max(longest_wait(now) - pick_ups_.wait_max(), Duration{});
  } else {
    overdue_ = {};
  }
  return forget_stale(now);
}

std::vector<std::string> OutboxGauge::tidy(const std::vector<OutboxFile>& listing, Duration now) {
  forget_taken(listing, now);
  return forget_stale(now);
}

void OutboxGauge::too_large(uint64_t bytes, Duration now) {
  if (!refused_bytes_) {
    const bool is_back = now - refused_at_ < 2 * kRefusalLifeMax;
    refusal_life_ = std::clamp(is_back ? 8 * refusal_life_ : 0s, kRefusalLifeMin, kRefusalLifeMax);
  }
  refused_bytes_ = std::min(bytes, refused_bytes_.value_or(bytes));
  refused_at_ = now;
  allowance_ = std::min(allowance_, top_bytes_per_s());
  mean_allowance_ = std::min(mean_allowance_, allowance_);
}

uint64_t OutboxGauge::file_bytes_max() const {
  if (!refused_bytes_) return plan_.file_bytes_max;
  return std::min(plan_.file_bytes_max, std::max(*refused_bytes_, kSmallFileBytes) / 2);
}

void OutboxGauge::limit(std::optional<double> bytes_per_s) {
  if (std::exchange(limit_, bytes_per_s) == bytes_per_s) return;
  allowance_ = std::min(allowance_, top_bytes_per_s());
  mean_allowance_ = std::min(mean_allowance_, allowance_);
}

// Takes the files that are still read out of `listed`. One that turns out to have been only opened
// by a scan waits again.
void OutboxGauge::review_read(Listed& listed, Duration now) {
  std::vector<Entry> unread;
  std::erase_if(read_, [&](const Entry& entry) {
    const auto file = listed.find(entry.name);
    if (file == listed.end()) {
      note_gone(entry, now);
    } else if (file->second) {
      listed.erase(file);
      return false;
    } else {
      unread.push_back({entry.name, entry.bytes, now, false, entry.since});
    }
    return true;
  });
  std::ranges::sort(unread, {}, &Entry::name);
  entries_.insert(entries_.begin(), unread.begin(), unread.end());
}

// Of a file that has just been read. If it was opened before, that may have been the diode's read
// after all, and this a person's. To hold all such files anew would fill the outbox for as long.
Duration OutboxGauge::held_since(const Entry& entry, Duration now) const {
  const Duration spared = std::max(remove_after_.value_or(0s) - kHeldAgainMax, Duration{});
  return std::max(entry.opened_at.value_or(now), now - spared);
}

TakenFiles OutboxGauge::forget_taken(const std::vector<OutboxFile>& listing, Duration now) {
  const Duration unseen = now - std::exchange(listed_at_, now);
  if (std::exchange(lost_sight_, false) && !sees_takes(now)) {
    for (Entry& entry : entries_) entry.since = std::min(entry.since + unseen, now);
  }
  Listed strangers;
  for (const OutboxFile& file : listing) strangers.emplace(file.name, file.read);
  review_read(strangers, now);
  std::deque<Entry> left;
  TakenFiles taken;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    const auto listed = strangers.extract(entry->name);
    if (listed && !listed.mapped()) {
      entry->passed_over |= taken.files > 0;
      left.push_front(std::move(*entry));
      continue;
    }
    taken.add({1, entry->bytes, entry->bytes});
    if (!listed) {
      note_gone(*entry, now);
      continue;
    }
    read_.push_back({std::move(entry->name), entry->bytes, held_since(*entry, now)});
    note_read(now);
  }
  // An earlier sender's files are ahead in the queue just the same.
  for (const auto& [name, read] : strangers) {
    (read ? read_ : left).push_back({std::string(name), 0, now});
    if (read) note_read(now);
  }
  entries_ = std::move(left);
  return taken;
}

std::vector<std::string> OutboxGauge::forget_stale(Duration now) {
  std::vector<std::string> stale;
  const auto expires = [&](const Entry& entry, Duration life) {
    if (now - entry.since >= life) stale.push_back(entry.name);
    return now - entry.since >= life;
  };
  const Duration read_life = remove_after_.value_or(Duration{});
  std::erase_if(read_, [&](const Entry& entry) { return expires(entry, read_life); });
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!sees_takes(now)) return expires(entry, read_life);
    if (entry.opened_at && now - *entry.opened_at < read_life) return false;
    return entry.passed_over && expires(entry, kPassedOverLife);
  });
  // A person may have emptied the outbox.
  if (now - deleted_at_ > 2 * pick_up() + 2 * plan_.tick + 1s) diode_deletes_ = false;
  return stale;
}

// An older file may have been removed by another node of the plant.
void OutboxGauge::note_gone(const Entry& entry, Duration now) {
  if (!remove_after_ || entry.bytes == 0 || now - entry.since > *remove_after_ / 2) return;
  deleted_at_ = now;
  if (std::exchange(diode_deletes_, true)) return;
  forget_rate();
  mean_allowance_ = allowance_;
}

void OutboxGauge::note_read(Duration now) {
  const bool paused =
      !read_at_ || now - *read_at_ > std::max(kReadPauseMax, remove_after_.value_or(0s));
  if (paused && !reads_have_lasted()) reading_since_ = now;
  read_at_ = now;
}

// The one who read a few files may not have been the diode, so at first reads count only while they
// go on. Once they have gone on for long, their end means that the diode has stopped.
bool OutboxGauge::sees_takes(Duration now) const {
  if (!remove_after_ || reads_are_trusted_) return true;
  return reads_have_lasted() || (read_at_ && now - *read_at_ < *remove_after_);
}

void OutboxGauge::measure(const TakenFiles& taken, Duration now) {
  const Duration elapsed = std::max(now - observed_at_.value_or(now), plan_.tick / 2);
  observed_at_ = now;
  taken_bytes_per_s_ = smooth(taken_bytes_per_s_, taken.bytes / to_seconds(elapsed), elapsed,
                              std::max<Duration>(12 * plan_.tick, pick_up()));
  taken_bytes_per_s_max_ = std::max(taken_bytes_per_s_max_, taken_bytes_per_s_);
}

Duration OutboxGauge::longest_wait(Duration now) const {
  const auto next = std::ranges::find(entries_, false, &Entry::passed_over);
  return next == entries_.end() ? Duration{} : now - next->since;
}

void OutboxGauge::learn_pick_up(const TakenFiles& taken, Duration wait, Duration now) {
  const Duration before = pick_up();
  const bool polled_seldom = polls_seldom();
  pick_ups_.observe(taken, wait, longest_wait(now) == Duration{}, now);
  // A stall says nothing about the rate, and what looked like a slow link may have been a rhythm.
  const bool learnt = pick_up() > 2 * before + 4 * plan_.tick;
  if (learnt || polls_seldom() != polled_seldom || pick_ups_.quiet_for(now) > kStallAfter) {
    forget_rate();
  }
  if (learnt && !polls_seldom()) mean_allowance_ = allowance_;
}

bool OutboxGauge::polls_seldom() const { return pick_up() >= kSlowPickUp; }

// A queue has just begun. That shows the link's rate only if the allowance was climbing, well below
// the configured rate, and was mostly in use. Otherwise the diode may only have been late once.
void OutboxGauge::learn_ceiling(Duration now) {
  const double planned = std::min(allowance_, mean_allowance_);
  const bool climbing = !ceiling_ && planned < kFall * plan_.budget.link_bytes_per_s();
  if (climbing && taken_bytes_per_s_ > planned / 2) {
    if (!capped_at_ || now - *capped_at_ > kSlowSpellGap) slow_since_ = now;
    ceiling_ = {kCeilingShare * taken_bytes_per_s_, now};
    allowance_ = std::min(allowance_, ceiling_->bytes_per_s);
    // The catch-up that the plant states must not rest on a rate that it will not try.
    mean_allowance_ = std::min(mean_allowance_, ceiling_->bytes_per_s);
  }
}

// A link that has carried more may soon do so again. So a slow spell is outlasted by at most half
// of its length.
Duration OutboxGauge::ceiling_life(const Ceiling& ceiling) const {
  if (is_starved()) return kStarvedCeilingLife;
  if (ceiling.bytes_per_s >= kFall * taken_bytes_per_s_max_) return kCeilingLife;
  return std::clamp((ceiling.found_at - slow_since_) / 2, kStarvedCeilingLife, kCeilingLife);
}

void OutboxGauge::forget_rate() {
  allowance_ = top_bytes_per_s();
  ceiling_.reset();
}

void OutboxGauge::adapt(bool queueing) {
  if (queueing) {
    allowance_ = std::clamp(kFall * taken_bytes_per_s_, kFall * allowance_, allowance_);
  } else if (polls_seldom()) {
    allowance_ = top_bytes_per_s();
  } else {
    const double climb = allowance_ < ample_bytes_per_s_ ? kStarvedClimb : kClimb;
    // Live data may have shown that the diode takes more.
    allowance_ = std::max(climb * allowance_, kFall * taken_bytes_per_s_);
    if (ceiling_) allowance_ = std::min(allowance_, ceiling_->bytes_per_s);
  }
  allowance_ = std::clamp(allowance_, least_bytes_per_s(), top_bytes_per_s());
}

double OutboxGauge::top_bytes_per_s() const {
  const double link = plan_.budget.link_bytes_per_s();
  const double visits = polls_seldom() ? kVisitShare * pick_ups_.visit_bytes_per_s() : link;
  return std::max(std::min(visits, rate_max_bytes_per_s()), least_bytes_per_s());
}

double OutboxGauge::least_bytes_per_s() const {
  const double least = plan_.budget.link_bytes_per_s() * kAllowanceShareMin;
  return std::min(least, rate_max_bytes_per_s());
}

// Of a time without files only the least allowance is made up for, and evenly over the next files.
// One large file after each pause would cause the next pause, and hide a poller's rhythm.
Duration OutboxGauge::granted_time(Duration elapsed) const {
  const double made_up_s = to_seconds(mean_interval_) * least_bytes_per_s() / allowance_;
  return std::max(std::min(elapsed, plan_.tick * 3 / 2), from_seconds(made_up_s));
}

void OutboxGauge::grant(Credit& credit, Duration elapsed, double share) const {
  const Duration granted = granted_time(elapsed);
  credit.earn(share * allowance_, granted, std::max(granted, plan_.tick * 3 / 2));
}

double OutboxGauge::rate_max_bytes_per_s() const {
  const double link = plan_.budget.link_bytes_per_s();
  const double files = static_cast<double>(file_bytes_max()) / to_seconds(plan_.tick);
  return std::min({link, limit_.value_or(link), refused_bytes_ ? files : link,
                   remove_after_ && !diode_deletes_ ? held_bytes_per_s_max() : link});
}

// Any more would fill the outbox with files that wait to be removed, and stop live data too.
double OutboxGauge::held_bytes_per_s_max() const {
  const Duration held_for = remove_after_.value_or(0s) + pick_up() + 2 * plan_.tick + 1s;
  return kHeldShare * static_cast<double>(bytes_max_ - next_file_bytes()) / to_seconds(held_for);
}

// At that rate, no file is as large as half the outbox.
uint64_t OutboxGauge::next_file_bytes() const {
  return remove_after_ ? std::min(plan_.file_bytes_max, bytes_max_ / 2) : plan_.file_bytes_max;
}

bool OutboxGauge::full() const {
  uint64_t bytes = next_file_bytes();
  for (const Entry& entry : entries_) bytes += entry.bytes;
  for (const Entry& entry : read_) bytes += entry.bytes;
  // A sender that stops in each pause then writes one large file, which seems to explain the next
  // pause. So a diode that polls would never be known, and get nothing but live data.
  const bool may_poll =
      4 * allowance_ < ample_bytes_per_s_ && pick_ups_.repeats_a_pause(listed_at_);
  return (overdue_ > patience() && !may_poll) ||
         (bytes > bytes_max_ && entries_.size() + read_.size() > 0);
}

}  // namespace weir
