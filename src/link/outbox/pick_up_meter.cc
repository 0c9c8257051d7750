#include "link/outbox/pick_up_meter.h"

#include <algorithm>
#include <utility>

namespace weir {
namespace {

constexpr Duration kPickUpMax = 60s;
constexpr Duration kVisitMemory = 150s;  // two of the slowest pick-ups
// After a pause, files leave this many times as fast as if the pause had been one file's crossing.
constexpr double kVisitSpeedUp = 3;
// A known slow poller may get few and large files, and is then idle only for a moment between
// visits.
constexpr double kKnownVisitSpeedUp = 1.5;
constexpr Duration kKnownPickUpMin = 1s;
// A sender that does not know the rhythm yet stops early, and its first file after each pause is
// far larger than the rest. No file is planned to take this long, so there a few files will do.
constexpr Duration kLongPause = 3s;
constexpr size_t kFilesAfterLongPause = 3;
constexpr Duration kPromptForMin = 3s;
constexpr uint64_t kPromptFiles = 8;

}  // namespace

void TakenFiles::add(const TakenFiles& more) {
  files += more.files;
  bytes += more.bytes;
  largest_bytes = std::max(largest_bytes, more.largest_bytes);
}

void PickUpMeter::observe(const TakenFiles& taken, Duration wait, bool emptied, Duration now) {
  if (wait > std::max(pick_up_ / 4, 2 * tick_)) waited_at_ = now;
  if (taken.files > 0 && now - waited_at_ > std::max(2 * pick_up_, kPromptForMin)) visits_.clear();
  if (taken.files > 0) prompt_files_ = emptied && !quiet_since_ ? prompt_files_ + 1 : 0;
  if (prompt_files_ == kPromptFiles) visits_.clear();
  judge(now);
  if (taken.files == 0) {
    quiet_since_ = emptied ? std::nullopt : std::optional(quiet_since_.value_or(now));
    return;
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
  const bool after_pause = candidate_ && candidate_->pause >= kLongPause / 2;
  if (on_trial_ && !visited && !after_pause && now - wait >= visit_->began) on_trial_ = false;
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
  return bytes_per_s(run) >
         (is_known ? kKnownVisitSpeedUp : kVisitSpeedUp) * blocker / to_seconds(run.pause);
}

void PickUpMeter::note_visit(const Run& run) {
  // A diode that wants two unchanged scans makes a file wait for two rounds. And where the pause is
  // short beside the wait, the wait may be a queue: that must not lengthen the pick-up.
  const Duration round = visit_ ? run.began - visit_->began : run.pause;
  const Duration believed_max = std::max(4 * run.pause, pick_up_);
  visits_.push_back({run.began, std::min({run.wait, 2 * round + tick_, believed_max, kPickUpMax})});
  on_trial_ = run.pause >= kLongPause && visits_.size() <= 2;
  visit_before_ = std::exchange(visit_, run);
  visit_goes_on_ = true;
}

// The second longest wait, so that one stall changes nothing.
void PickUpMeter::judge(Duration now) {
  while (!visits_.empty() && now - visits_.front().began > kVisitMemory) visits_.pop_front();
  Duration longest{};
  pick_up_ = {};
  for (const Visit& visit : visits_) {
    pick_up_ = std::max(pick_up_, std::min(longest, visit.wait));
    longest = std::max(longest, visit.wait);
  }
  on_trial_ &= !visits_.empty();
  if (on_trial_) pick_up_ = longest;
}

double PickUpMeter::visit_bytes_per_s() const {
  const bool newest_says_more =
      visits_.size() < 2 || visit_->taken.files > 2 * visit_before_->taken.files;
  const std::optional<Run>& run = newest_says_more ? visit_ : visit_before_;
  if (!run) return 0;
  // Its length is off by up to a tick either way, which `bytes_per_s` takes at its worst.
  const double length_s = to_seconds(run->ended - run->began);
  return bytes_per_s(*run) * (length_s + to_seconds(tick_)) / (length_s + to_seconds(tick_) / 2);
}

// The first visit came at some point of the diode's round, and says little of its length.
Duration PickUpMeter::wait_max() const {
  return on_trial_ && visits_.size() == 1 ? kPickUpMax : pick_up_ * 11 / 10;
}

}  // namespace weir
