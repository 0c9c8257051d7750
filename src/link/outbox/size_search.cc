#include "link/outbox/size_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/plan/plan.h"

namespace weir {
namespace {

// Files of twice the size must carry 7% more. If each file costs a fixed time besides its bytes,
// the best size then uses 90% of the diode's rate.
constexpr double kSizePenalty = 0.1;
// A diode that takes each file on time stands idle now and then, which is no fault of their size.
constexpr double kOnTimeBonus = 1.06;

// How long a trial that has lost is not repeated. Larger files cost only lag, but much of it if the
// diode otherwise takes a file each tick.
constexpr Duration kRestMin = 15s;
constexpr int kRestFiles = 30;
constexpr Duration kRestOnTime = 1h;
constexpr double kClose = 1.1;  // larger files that carry this much more may win the next time

double merit_of(const Takes& takes) {
  return takes.bytes_per_s * (takes.is_held ? 1 : kOnTimeBonus) /
         std::pow(takes.file_bytes, kSizePenalty);
}

}  // namespace

void SizeSearch::forget() {
  kept_.reset();
  trial_.reset();
  lacks_data_ = false;
}

FileSize SizeSearch::next(const Takes& takes, FileSize size, Duration now) {
  const bool was_filled = kClearly * takes.file_bytes > size.bytes;
  if (trial_) {
    lacks_data_ = trial_ == twice && !was_filled && takes.file_bytes < 1.5 * kept_->file_bytes;
    return lacks_data_ ? size : end_trial(takes, size, now);
  }
  // Such a round shows only that the diode can take more than it got.
  if (!takes.is_held && !(takes.any_late && was_filled)) return size;
  // Bare heartbeats have no bytes to spare, so their being late is no measure of the diode's rate.
  if (takes.file_bytes < kUsualHeadBytes) return size;
  if (differ_clearly(takes.bytes_per_s, steady_bytes_per_s_)) {
    lost_at_ = {};
    steady_bytes_per_s_ = takes.bytes_per_s;
    steady_since_ = now;
  }
  if (takes.is_held && !size.is_held) {
    lost_at_[one_tick].reset();
    size.bytes = std::min(size.bytes, takes.file_bytes);
  }
  // One poor round must not hand the next trial its win.
  const bool is_alike = kept_ && !differ_clearly(takes.bytes_per_s, kept_->bytes_per_s) &&
                        !differ_clearly(takes.file_bytes, kept_->file_bytes);
  const double before = is_alike ? kept_->bytes_per_s : 0;
  kept_ = takes;
  kept_->bytes_per_s = std::max(takes.bytes_per_s, (takes.bytes_per_s + before) / 2);
  size.is_held = takes.is_held;
  return begin_trial(size, now);
}

FileSize SizeSearch::end_trial(const Takes& takes, FileSize size, Duration now) {
  const Trial trial = *std::exchange(trial_, std::nullopt);
  // Live data takes no heed of the size, so the files may not have changed at all.
  const bool has_moved = (takes.file_bytes > kept_->file_bytes) == (trial == twice);
  const bool is_better = has_moved && merit_of(takes) > merit_of(*kept_);
  if (!is_better && (takes.is_held || trial == half)) {
    // Larger files that carry far less have more likely met a slow spell, so they get a second try.
    const bool was_unlucky =
        trial == twice && !lost_at_[twice] && 2 * takes.bytes_per_s < kept_->bytes_per_s;
    lost_at_[trial] = was_unlucky ? now - kRestMin : now;
    if (trial == twice) twice_was_close_ = takes.bytes_per_s > kClose * kept_->bytes_per_s;
    return {std::min(before_trial_.bytes, kClearly * kept_->file_bytes), before_trial_.is_held};
  }
  kept_ = takes;
  size.is_held = takes.is_held;
  if (trial != twice && !takes.is_held) {
    if (trial == half) lost_at_[twice].reset();
    return size;  // only the next round shows its rate, once the queue has drained
  }
  // The size that has just been beaten is not tried again at once.
  lost_at_[one_tick] = now;
  if (trial != one_tick) lost_at_[trial == twice ? half : twice] = now;
  steady_bytes_per_s_ = takes.bytes_per_s;
  return takes.any_late ? begin_trial(size, now) : size;
}

FileSize SizeSearch::begin_trial(FileSize size, Duration now) {
  const double tick_bytes = kept_->bytes_per_s * to_seconds(tick_);
  const std::array<double, 3> sizes = {tick_bytes, 2 * kept_->file_bytes, kept_->file_bytes / 2};
  for (const Trial trial : {one_tick, twice, half}) {
    if (!may_try(trial, size, now)) continue;
    trial_ = trial;
    before_trial_ = size;
    return {std::min(std::max(sizes[trial], tick_bytes), bytes_max_), sizes[trial] > tick_bytes};
  }
  return size;
}

bool SizeSearch::may_try(Trial trial, FileSize size, Duration now) const {
  if (trial == twice ? kept_->file_bytes > 0.93 * bytes_max_ : !size.is_held) return false;
  if (!lost_at_[trial]) return true;
  const Duration per_file = from_seconds(kept_->file_bytes / kept_->bytes_per_s);
  const Duration least = std::max(kRestMin, kRestFiles * per_file);
  const Duration rested = now - *lost_at_[trial];
  if (trial == twice) return rested >= (size.is_held || twice_was_close_ ? least : kRestOnTime);
  // So the large files of a slow spell outlast it by about its own length.
  return trial == half && rested >= std::clamp(*lost_at_[half] - steady_since_, least, 8 * least);
}

}  // namespace weir
