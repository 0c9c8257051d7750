#include "office/replica/catch_up_meter.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kRemembered = 2min;
// On a slow network, spans are stored seconds apart.
constexpr Duration kRateWindowMin = 3s;
// A queue of less than this is only the last file, or a poller's batch, on its way.
constexpr Duration kLastingQueue = 2s;
// From the last packet until its span has been solved, checked, synced and reported.
constexpr Duration kInstalling = 1s;
constexpr Duration kStalledAfterMin = 3s;
constexpr Duration kSteadyForMin = 3s;
// A span that comes alone is checked, sent, and then checked and synced. In a queue, these overlap.
constexpr double kSteps = 3;
constexpr double kOverlappedSecondsPerByte = 4e-9;
// So do its syncs and round trips, which take as long for a small span as for a large one.
constexpr Duration kOverlappedWait = 80ms;
// For what is unfinished when the last packet comes. Nothing earlier shows this pace.
constexpr double kSolvingSecondsPerByte = 0.7e-9;
// Until the link has gained this many new spans' worth, its pace jumps with each seal.
constexpr double kSpansGainedMin = 7;

Duration bounded(double seconds) { return from_seconds(std::min(seconds, 1e9)); }

}  // namespace

void CatchUpMeter::observe(const Reading& reading) {
  if (entries_.empty()) {
    entries_.push_back(first_ = least_needed_ = crossed_ = {reading});
    gained_at_ = solving_at_ = lacked_at_ = idle_at_ = reading.now;
  }
  if (inherited_progress_ == 0 && reading.inherited_progress > 0)
    inherited_progress_ = std::min(reading.inherited_progress, 1.0);
  const Entry last = entries_.back();
  if (reading.missing < last.missing || reading.waiting_bytes < last.waiting_bytes ||
      reading.missing_bytes < last.missing_bytes) {
    gained_at_ = reading.now;
  }
  if (reading.missing_bytes != 0) lacked_at_ = reading.now;
  missing_max_ = std::max(missing_max_, reading.missing);
  entries_.push_back({reading, last.busy_for, last.emptied});
  if (last.waiting_bytes > 0) entries_.back().busy_for += reading.now - last.now;
  if (reading.waiting_bytes == 0) {
    idle_at_ = reading.now;
    entries_.back().emptied += reading.installed_bytes > last.installed_bytes;
  }
  note_new_spans(last);
  // Bytes that are being solved count twice or not at all for a moment.
  if (reading.missing_bytes) solving_at_ = reading.now;
  const uint64_t all = entries_.back().all_bytes();
  const bool leaps = all < crossed_.all_bytes() || all > last.all_bytes() + all / 10;
  if (leaps || reading.now - solving_at_ < kLastingQueue) crossed_ = entries_.back();
  while (entries_.front().now < reading.now - kRemembered) entries_.pop_front();
}

void CatchUpMeter::note_new_spans(const Entry& last) {
  const Entry& newest = entries_.back();
  const uint64_t needed = newest.needed_bytes();
  const uint64_t added = needed - std::min(needed, last.needed_bytes());
  // So much at once is no new span. The solver has changed, or has only now learnt of the gap.
  const bool leaps = !last.missing_bytes || added > (needed - first_.taken_bytes) / 10;
  if (leaps || needed < least_needed_.needed_bytes()) {
    least_needed_ = newest;
    new_span_bytes_ = 0;
  } else {
    new_span_bytes_ = std::max(new_span_bytes_, added);
  }
}

// Every shard came a while ago, and the gap is still closing.
bool CatchUpMeter::is_installing() const {
  const Duration now = entries_.back().now;
  // Mixes can be enough in all while the last columns still wait for the link.
  if (entries_.back().is_mixed && entries_.back().unfinished_bytes > 0) return false;
  return entries_.back().waiting_bytes == 0 && now - lacked_at_ > kLastingQueue &&
         now - gained_at_ <= kLastingQueue;
}

const CatchUpMeter::Entry& CatchUpMeter::half_way() const {
  return *std::ranges::lower_bound(entries_, first_.now + elapsed() / 2, {}, &Entry::now);
}

// A gateway that is new to the chain counts the whole window as missing. That shrinks faster than
// packets come while it finds out which spans the office has.
bool CatchUpMeter::is_learning() const {
  const Entry& newest = entries_.back();
  const Entry& earlier = half_way();
  const auto taken = static_cast<double>(newest.taken_bytes - earlier.taken_bytes);
  return newest.is_mixed && newest.missing_bytes > 0 &&
         static_cast<double>(earlier.missing_bytes.value_or(0)) >
             static_cast<double>(*newest.missing_bytes) + kCodedShare * taken;
}

// Each of the two legs may be the slower by far, so both must have shown what they can do.
bool CatchUpMeter::lacks_a_pace(std::optional<Duration> pass) const {
  const Entry& newest = entries_.back();
  if (!newest.is_mixed || pass) return false;
  const double gained_bytes = gained_bytes_per_s() * to_seconds(elapsed());
  if (newest.missing_bytes > 0 && gained_bytes <= kSpansGainedMin * new_span_bytes_) return true;
  return newest.unfinished_bytes + newest.waiting_bytes > 0 &&
         newest.installed_bytes == first_.installed_bytes;
}

CatchUp CatchUpMeter::estimate(std::optional<Duration> pass) const {
  const Reading& newest = entries_.back();
  CatchUp result{.missing = newest.missing, .office_is_slower = newest.copies_later};
  if (is_installing()) {
    result.office_is_slower = true;
  } else if (!newest.copies_later) {
    const std::optional<Duration> delivery = delivery_left();
    std::optional<Duration> link = link_time_left(pass);
    if (link) *link += kInstalling;
    const std::optional<Duration> crossing = std::max(link, solving_left());
    result.left = std::max(crossing, delivery);
    result.office_is_slower |=
        delivery >
        crossing.value_or(0s) +
            std::max(kLastingQueue, (lacked_at_ - first_.now + crossing.value_or(0s)) / 10);
  }
  if (!result.left) result.left = extrapolated();

  if (result.left && *result.left > 0s) {
    result.progress = std::lerp(inherited_progress_, 1.0,
                                to_seconds(elapsed()) / to_seconds(elapsed() + *result.left));
  } else {
    result.progress = share_done();
  }
  return result;
}

CatchUp CatchUpMeter::forecast(std::optional<Duration> pass, bool is_foreseeable) {
  CatchUp result = reliable(pass, is_foreseeable);
  result.progress = progress_max_ = std::max(progress_max_, result.progress);
  return result;
}

CatchUp CatchUpMeter::reliable(std::optional<Duration> pass, bool is_foreseeable) {
  CatchUp result = estimate(pass);
  if (!result.left) return result;
  const Duration now = entries_.back().now;
  const Duration end = now + *result.left;
  ends_.emplace_back(now, end);
  const Duration judged = std::clamp<Duration>(elapsed() / 10, kSteadyForMin, kRemembered);
  while (ends_.front().first < now - judged) ends_.pop_front();
  // The end wavers by this much as the sweep goes in and out of the gap.
  const Duration straggle = entries_.back().is_mixed ? (elapsed() + *result.left) / 12 : 0s;
  const bool steady = std::ranges::all_of(ends_, [&](const auto& earlier) {
    return abs(earlier.second - end) <= std::max({*result.left / 10, kInstalling, straggle});
  });
  // Once the mixes are enough in all, the end depends on the unluckiest column.
  const Entry& newest = entries_.back();
  const bool straggles =
      newest.is_mixed && newest.missing_bytes == 0 && newest.unfinished_bytes > 0;
  const bool is_measured = result.office_is_slower
                               ? delivery_left() && !is_installing() && !newest.copies_later
                               : is_foreseeable && !straggles;
  const bool is_early = entries_.back().is_mixed && !pass && elapsed() < kInstalling;
  if (is_early) ends_.clear();
  if (is_measured && steady && !is_early && !is_learning() && !lacks_a_pace(pass)) return result;
  result.left.reset();
  result.progress = share_done();
  return result;
}

double CatchUpMeter::share_done() const {
  if (missing_max_ <= 0s) return inherited_progress_;
  return std::lerp(1.0, inherited_progress_,
                   to_seconds(entries_.back().missing) / to_seconds(missing_max_));
}

std::optional<Duration> CatchUpMeter::link_time_left(std::optional<Duration> pass) const {
  const Reading& newest = entries_.back();
  if (!pass || *pass <= 0s) return std::nullopt;
  if (elapsed() <= *pass) return newest.missing_bytes == 0 ? 0s : *pass - elapsed();
  if (newest.waiting_bytes > 0) return 0s;
  // Too much of some stripe was lost. The next pass brings it, at its end at the latest.
  const Duration waited = std::min(newest.now - gained_at_, elapsed() - *pass);
  const bool stalled = waited > std::max(*pass / 5, kStalledAfterMin);
  return stalled ? *pass - elapsed() % *pass : 0s;
}

// Packets are wanted more in some stretches of a pass than in others, so all of it counts.
double CatchUpMeter::taken_bytes_per_s() const {
  const Entry& newest = entries_.back();
  if (newest.taken_bytes <= first_.taken_bytes || elapsed() <= 0s) return 0;
  return static_cast<double>(newest.taken_bytes - first_.taken_bytes) / to_seconds(elapsed());
}

// The spans that the plant seals meanwhile must cross too. On a small link they take most of it.
double CatchUpMeter::gained_bytes_per_s() const {
  const Entry& newest = entries_.back();
  if (elapsed() <= 0s) return 0;
  const auto new_bytes = static_cast<double>(newest.needed_bytes() - least_needed_.needed_bytes());
  return taken_bytes_per_s() - new_bytes / std::max(to_seconds(newest.now - least_needed_.now),
                                                    to_seconds(elapsed()) / 2);
}

std::optional<Duration> CatchUpMeter::work_left() const {
  const Entry& newest = entries_.back();
  const double bytes_per_s = newest.is_mixed ? gained_bytes_per_s() : taken_bytes_per_s();
  if (!newest.missing_bytes || bytes_per_s <= 0) return std::nullopt;
  const double crossing_s = static_cast<double>(*newest.missing_bytes) / bytes_per_s;
  return newest.is_mixed ? bounded(crossing_s) + kInstalling : bounded(kCodedShare * crossing_s);
}

// Spans are delivered while later ones are being solved, so this does not add to their time.
std::optional<Duration> CatchUpMeter::solving_left() const {
  const Entry& newest = entries_.back();
  const std::optional<Duration> crossing = work_left();
  if (!crossing || !newest.is_mixed) return crossing;
  return *crossing + bounded(static_cast<double>(newest.unfinished_bytes) * kSolvingSecondsPerByte);
}

// That delivering takes. It changes as other chains come and go, so only the later half counts.
std::optional<double> CatchUpMeter::seconds_per_byte() const {
  const Entry& newest = entries_.back();
  const Duration since = newest.busy_for - std::max(newest.busy_for / 2, kRateWindowMin);
  const Entry& oldest = *std::ranges::lower_bound(entries_, since, {}, &Entry::busy_for);
  // From one stored span to another, since each may take seconds.
  const auto first_with = [&](const Entry& entry) -> const Entry& {
    return *std::ranges::lower_bound(entries_, entry.installed_bytes, {}, &Entry::installed_bytes);
  };
  const Entry& from = first_with(oldest);
  const Entry& to = first_with(newest);
  if (to.installed_bytes <= from.installed_bytes) return std::nullopt;
  const auto bytes = static_cast<double>(to.installed_bytes - from.installed_bytes);
  const double seconds = to_seconds(to.busy_for - from.busy_for) / bytes;
  if (newest.now - idle_at_ >= kLastingQueue) return seconds;
  const double waits_s =
      static_cast<double>(to.emptied - from.emptied) * to_seconds(kOverlappedWait);
  return std::max(seconds - std::max(kOverlappedSecondsPerByte, waits_s / bytes), seconds / kSteps);
}

// Of the spans that join a lasting queue, once the link has brought the backlog.
double CatchUpMeter::new_bytes_per_s() const {
  const Entry& newest = entries_.back();
  const Duration time = newest.now - crossed_.now;
  if (std::min(time, newest.now - idle_at_) < kRateWindowMin) return 0;
  return static_cast<double>(newest.all_bytes() - crossed_.all_bytes()) / to_seconds(time);
}

std::optional<Duration> CatchUpMeter::delivery_left() const {
  const Entry& newest = entries_.back();
  const std::optional<double> seconds = seconds_per_byte();
  const auto missing = static_cast<double>(newest.missing_bytes.value_or(0));
  const auto waiting = static_cast<double>(newest.waiting_bytes);
  if (!seconds || (waiting == 0 && !newest.is_mixed)) return std::nullopt;
  // Bytes that are being solved count twice or not at all for a moment. The sum of all hardly
  // changes, so its median tells how much is really unfinished.
  const Duration since = newest.now - (newest.is_mixed ? elapsed() / 20 : 0s);
  std::vector<double> sums;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->now >= since; ++entry) {
    sums.push_back(static_cast<double>(entry->all_bytes()));
  }
  const auto median = sums.begin() + std::ssize(sums) / 2;
  std::ranges::nth_element(sums, median);
  const double unfinished =
      std::max(*median - static_cast<double>(newest.installed_bytes) - waiting - missing, 0.0);
  const double spare_share = 1 - new_bytes_per_s() * *seconds;
  if (spare_share <= 0) return std::nullopt;
  // A span that has been stored counts as waiting too, until the gateway's next note.
  const double left = spare_share < 1
                          ? std::max(*median - static_cast<double>(newest.installed_bytes), 0.0)
                          : waiting + unfinished + missing;
  const Duration all = bounded(left * *seconds / spare_share);
  const Entry& earlier = half_way();
  if (!newest.is_mixed || newest.taken_bytes <= earlier.taken_bytes) return all;
  // What is unfinished goes on growing until the last packet comes.
  const double growth = (unfinished - static_cast<double>(earlier.unfinished_bytes)) /
                        static_cast<double>(newest.taken_bytes - earlier.taken_bytes);
  const double rush = unfinished + missing * std::clamp(growth, 0.0, 1.0);
  return std::max(all + kInstalling, work_left().value_or(0s) + bounded(rush * *seconds));
}

// For a replica that gets its spans from its peers, or is slow to install them.
std::optional<Duration> CatchUpMeter::extrapolated() const {
  const Reading& newest = entries_.back();
  // From when it began to fall, not from the start of the wait before that.
  const Duration most = std::ranges::max(entries_, {}, &Reading::missing).missing;
  const auto near_most = [&](const Reading& reading) {
    return reading.missing >= most - abs(most) / 200;
  };
  const Reading& peak = *std::find_if(entries_.rbegin(), entries_.rend(), near_most);
  const Duration gained = peak.missing - newest.missing;
  if (gained <= 0s) return std::nullopt;
  return bounded(to_seconds(newest.now - peak.now) * to_seconds(newest.missing) /
                 to_seconds(gained));
}

}  // namespace weir::office
