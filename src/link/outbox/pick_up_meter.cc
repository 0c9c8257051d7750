#include "link/outbox/pick_up_meter.h"

#include <algorithm>
#include <utility>

namespace weir {
namespace {

constexpr Duration kScanMax = 60s;
constexpr Duration kPickUpMax = 2 * kScanMax;  // with as long a delay
constexpr Duration kVisitMemory = 150s;        // two of the slowest scans
// After a pause, files leave this many times as fast as if the pause had been one file's crossing.
constexpr double kVisitSpeedUp = 3;
// A known slow poller may get few and large files, and is then idle only for a moment between
// visits.
constexpr double kKnownVisitSpeedUp = 1.5;
constexpr Duration kKnownPickUpMin = 1s;
// Nor can a slow link explain a long pause between files of one size.
constexpr Duration kEvenPauseMin = 900ms;
constexpr double kEvenShare = 0.9;
// A sender that does not know the rhythm yet stops early, and its first file after each pause is
// far larger than the rest. No file is planned to take this long, so there a few files will do.
constexpr Duration kLongPause = 3s;
constexpr size_t kFilesAfterLongPause = 3;
constexpr Duration kPromptForMin = 3s;
constexpr uint64_t kPromptFiles = 8;
// A wait is seen up to a tick late, so two may differ by this many for no reason.
constexpr double kWaitTicksAlike = 2.5;
// A short visit is too roughly timed to be judged alone.
constexpr int kShortVisitTicks = 12;
constexpr double kShortVisitsKept = 0.8;

}  // namespace

void TakenFiles::add(const TakenFiles& later) {
  files += later.files;
  bytes += later.bytes;
  largest_bytes = std::max(largest_bytes, later.largest_bytes);
  last_wait = later.last_wait;
}

PickUpMeter::Sighting PickUpMeter::observe(const TakenFiles& taken, Duration wait, bool emptied,
                                           Duration now) {
  if (wait > std::max(pick_up_ / 4, 2 * tick_)) waited_at_ = now;
  if (taken.files > 0 && now - waited_at_ > std::max(2 * pick_up_, kPromptForMin)) visits_.clear();
  if (taken.files > 0) prompt_files_ = emptied && !quiet_since_ ? prompt_files_ + 1 : 0;
  if (prompt_files_ == kPromptFiles) visits_.clear();
  judge(now);
  if (taken.files == 0) {
    quiet_since_ = emptied ? std::nullopt : std::optional(quiet_since_.value_or(now));
    return {};
  }
  const Duration pause = quiet_since_ ? quiet_for(now) + tick_ : Duration{};
  quiet_since_.reset();
  const uint64_t blocker_bytes = std::exchange(last_largest_bytes_, taken.largest_bytes);
  if (candidate_ && now > candidate_->began + candidate_->pause) candidate_.reset();
  if (pause > (candidate_ ? candidate_->pause : Duration{})) {
    candidate_ = {.began = now, .pause = pause, .wait = wait, .blocker_bytes = blocker_bytes};
  }
  const auto extend = [&](Run& run) {
    run.taken.add(taken);
    run.ended = now;
  };
  if (candidate_) extend(*candidate_);
  if (pause > pick_up_ / 2) round_.reset();
  extend(round_ ? *round_ : round_.emplace(Run{.began = now, .wait = wait}));
  const bool visited = candidate_ && is_visit(*candidate_);
  if (visited) {
    note_visit(*std::exchange(candidate_, std::nullopt));
    judge(now);
  } else if (visit_goes_on_ && pause < visit_->pause / 2) {
    extend(*visit_);
  } else {
    visit_goes_on_ = false;
  }
  visit_goes_on_ &= !emptied;
  const bool ends_round = pick_up_ >= kKnownPickUpMin && now - round_->began > pick_up_ * 9 / 10 &&
                          (on_trial_ || now - round_->began > 2 * pick_up_);
  const Sighting sighting = ends_round ? end_round(now) : Sighting{.pace = visit_pace()};
  const bool after_pause = candidate_ && candidate_->pause >= kLongPause / 2;
  if (on_trial_ && !visited && !after_pause && now - wait >= visit_->began) on_trial_ = false;
  return sighting;
}

// The diode has a delay, or is so busy that its pauses do not show.
PickUpMeter::Sighting PickUpMeter::end_round(Duration now) {
  const Run round = *std::exchange(round_, std::nullopt);
  const Duration wait = round.taken.last_wait;
  if (wait < pick_up_ / 2 || wait < round.wait - pick_up_ / 4) return {.pace = visit_pace()};
  visits_.push_back({now, pick_up_});
  visit_goes_on_ = false;
  measured_ = {};
  files_before_ = SIZE_MAX / 2;
  if (wait > pick_up_ * 11 / 10) return {.pace = pace_of(gaps_of(round))};
  return {.is_calm_round = true};
}

bool PickUpMeter::is_prompt() const { return prompt_files_ > 0; }

// One file crossed before the run began, or after it ended.
double PickUpMeter::bytes_per_s(const Run& run) const {
  return static_cast<double>(run.taken.bytes - run.taken.largest_bytes) /
         to_seconds(run.ended - run.began + tick_);
}

bool PickUpMeter::is_visit(const Run& run) const {
  const Duration length = run.ended - run.began + tick_;
  if (run.pause >= kLongPause && run.taken.files >= kFilesAfterLongPause &&
      length <= run.pause / 8) {
    return true;
  }
  const auto blocker = static_cast<double>(std::max(run.blocker_bytes, run.taken.largest_bytes));
  const bool is_known = pick_up_ >= kKnownPickUpMin && !on_trial_;
  const bool are_even =
      run.pause >= kEvenPauseMin && run.taken.bytes > kEvenShare * blocker * run.taken.files;
  return bytes_per_s(run) > (is_known || are_even ? kKnownVisitSpeedUp : kVisitSpeedUp) * blocker /
                                to_seconds(run.pause);
}

void PickUpMeter::note_visit(const Run& run) {
  // A diode that wants two unchanged scans makes a file wait for two rounds. And where the pause is
  // short beside the wait, the wait may be a queue: that must not lengthen the pick-up.
  const Duration round = visit_ ? run.began - visit_->began : run.pause;
  const Duration believed_max = std::max(4 * run.pause, pick_up_);
  visits_.push_back({run.began, std::min({run.wait, std::max(2 * round + tick_, pick_up_),
                                          believed_max, kPickUpMax})});
  on_trial_ = run.pause >= kLongPause && visits_.size() <= 2;
  if (visits_.size() < 2) visit_.reset();
  files_before_ = visit_ ? visit_->taken.files : 0;
  measure(visit_.value_or(Run{}));
  visit_ = run;
  visit_goes_on_ = true;
  if (visit_pace() || on_trial_) round_ = run;
}

// The second longest wait, so that one stall changes nothing.
void PickUpMeter::judge(Duration now) {
  while (!visits_.empty() && now - visits_.front().began > std::max(kVisitMemory, 5 * pick_up_))
    visits_.pop_front();
  Duration longest{};
  pick_up_ = {};
  for (const Visit& visit : visits_) {
    pick_up_ = std::max(pick_up_, std::min(longest, visit.wait));
    longest = std::max(longest, visit.wait);
  }
  on_trial_ &= !visits_.empty();
  if (on_trial_) pick_up_ = longest;
}

// None if the files may have left at the pace of their writing, or one may have taken much of the
// time.
PickUpMeter::Gaps PickUpMeter::gaps_of(const Run& run) const {
  const TakenFiles& taken = run.taken;
  const bool is_as_written = std::chrono::abs(taken.last_wait - run.wait) < kWaitTicksAlike * tick_;
  const bool is_uneven =
      taken.largest_bytes >
      std::max(taken.bytes / 8, 2 * taken.bytes / std::max<size_t>(taken.files, 1));
  if (taken.files < 2 || is_as_written || is_uneven) return {};
  return {taken.files - 1.0, 1.0 * (taken.bytes - taken.largest_bytes),
          to_seconds(run.ended - run.began)};
}

std::optional<FilePace> PickUpMeter::pace_of(const Gaps& gaps) const {
  if (gaps.bytes == 0) return std::nullopt;
  // A run's length is off by up to a tick either way.
  return FilePace{gaps.bytes / gaps.count,
                  from_seconds((gaps.seconds + to_seconds(tick_) / 2) / gaps.count)};
}

void PickUpMeter::measure(const Run& visit) {
  const Gaps last = gaps_of(visit);
  const double ratio = last.bytes * measured_.count / std::max(measured_.bytes * last.count, 1e-9);
  const bool joins = last.seconds < to_seconds(kShortVisitTicks * tick_) && ratio > kEvenShare &&
                     ratio < 1 / kEvenShare;
  const double kept = joins ? kShortVisitsKept : 0;
  measured_ = {kept * measured_.count + last.count, kept * measured_.bytes + last.bytes,
               kept * measured_.seconds + last.seconds};
}

// Of the visits before the newest, unless that has many more files already.
std::optional<FilePace> PickUpMeter::visit_pace() const {
  if (visits_.empty()) return std::nullopt;
  return pace_of(visit_->taken.files > 2 * files_before_ ? gaps_of(*visit_) : measured_);
}

// The first visit came at some point of the diode's round, and says little of its length.
Duration PickUpMeter::wait_max() const {
  return on_trial_ && visits_.size() == 1 ? std::max(kScanMax, pick_up_ * 11 / 10)
                                          : pick_up_ * 11 / 10;
}

}  // namespace weir
