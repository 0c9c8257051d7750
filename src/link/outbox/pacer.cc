#include "link/outbox/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weir {
namespace {

// After a step back, the size passes the limit again in 15 files, and a queue shows in 20 more. If
// none does, the limit has gone, and the growth gathers speed.
constexpr double kStepBack = 0.93;
constexpr double kDraining = 0.8;  // of the size, while files are late
constexpr double kGrowthMin = 0.005;
constexpr int kSlowGrowthFiles = 40;
constexpr double kSpeedUp = 1.3;
constexpr double kGrowthMax = 0.2;
constexpr int kHurriedFiles = kSlowGrowthFiles + 10;  // by then it is 7% a file
// So many files in a row that are on time show that the diode no longer sets the pace.
constexpr int kFreedAfterFiles = 6;
// Of the top rate. Files that fill the whole time since the last would keep any size that they had.
constexpr double kHeldShare = 0.94;
// A file may make up for one that was a little early or small.
constexpr double kFileSlack = 1.5;
constexpr Duration kFoundMemory = 2s;

}  // namespace

Pacer::Pacer(Duration tick, Top top)
    : tick_(tick),
      top_(top),
      meter_(tick),
      search_(tick, top.file_bytes),
      size_{top.file_bytes},
      mean_interval_(tick),
      found_bytes_per_s_(top.bytes_per_s) {}

void Pacer::set_top(Top top) {
  top_ = top;
  search_.set_bytes_max(top.file_bytes);
  found_bytes_per_s_ = std::min(found_bytes_per_s_, top.bytes_per_s);
}

void Pacer::forget() {
  size_.is_held = false;
  on_time_ = kSlowGrowthFiles;
  search_.forget();
  meter_.restart();
}

void Pacer::release() {
  forget();
  size_.bytes = top_.file_bytes;
  size_.bytes = usable_bytes();
}

void Pacer::hurry() {
  if (on_time_ < kFreedAfterFiles) return;
  search_.forget();
  on_time_ = std::max(on_time_, kHurriedFiles);
}

void Pacer::wrote(uint64_t bytes, bool is_late, Duration now) {
  const Duration elapsed = now - std::exchange(wrote_at_, now).value_or(now - tick_);
  // One long pause was a stall.
  mean_interval_ += (std::min(elapsed, 4 * mean_interval_) - mean_interval_) / 4;
  mean_interval_ = std::max(mean_interval_, tick_);
  mean_bytes_ += (static_cast<double>(bytes) - mean_bytes_) / 4;
  meter_.wrote(is_late);

  if (is_late && on_time_ > 0 && !size_.is_held) step_back();
  on_time_ = is_late ? 0 : std::min(on_time_ + 1, 2 * kSlowGrowthFiles);
  if (size_.is_held && on_time_ >= kFreedAfterFiles) forget();
  if (!is_late && !size_.is_held) grow();

  const double weight = 1 - std::exp(-to_seconds(elapsed) / to_seconds(kFoundMemory));
  found_bytes_per_s_ += weight * (rate_to_plan_by() - found_bytes_per_s_);
}

// Files that were far below the size, and below any limit that is known, were late by chance.
void Pacer::step_back() {
  const bool were_near = kClearly * mean_bytes_ > std::min(size_.bytes, kept_tick_bytes());
  const double bytes = std::min(usable_bytes(), were_near ? mean_bytes_ : size_.bytes);
  // Live data takes no heed of the size, so one far below the files' would only be slow to rise.
  const double least = search_.is_trying() ? 0 : mean_bytes_ / 2;
  size_.bytes = std::max(kStepBack * bytes, least);
}

void Pacer::grow() {
  const int quick_files = std::max(on_time_ - kSlowGrowthFiles, 0);
  const double growth = std::min(kGrowthMin * std::pow(kSpeedUp, quick_files), kGrowthMax);
  // Files that are on time because they are far below the size do not show that a limit has gone.
  const double believed = std::max({size_.bytes, kept_tick_bytes(), kFileSlack * mean_bytes_});
  size_.bytes = std::min({size_.bytes * (1 + growth), believed, top_.file_bytes});
  if (quick_files == 0 || search_.is_trying()) return;
  meter_.restart();  // the next round begins with the next late file
  if (mean_bytes_ > kClearly * kept_tick_bytes()) search_.forget();
}

void Pacer::took(size_t files, uint64_t bytes, size_t waiting, Duration now) {
  const std::optional<Takes> takes =
      meter_.took(files, bytes, now, search_.kept().value_or(Takes{}).bytes_per_s);
  if (!takes) return;
  const FileSize before{usable_bytes(), size_.is_held};
  const FileSize next = search_.next(*takes, before, now);
  size_.is_held = next.is_held;
  if (next.bytes == before.bytes) return;
  size_.bytes = next.bytes;
  on_time_ = std::min(on_time_, 1);
  // The diode may take a file as it begins to send it, so one more is skipped.
  meter_.restart(waiting + 1);
  found_bytes_per_s_ = std::min(found_bytes_per_s_, kClearly * rate_to_plan_by());
}

double Pacer::grant(Duration elapsed) const {
  const double most = top_.bytes_per_s * to_seconds(elapsed);
  if (size_.is_held) return std::min(usable_bytes(), kHeldShare * most);
  return std::min(usable_bytes() * (on_time_ == 0 ? kDraining : 1), most);
}

Duration Pacer::crossing() const {
  if (!size_.is_held) return tick_;
  return std::max(mean_interval_, from_seconds(size_.bytes / search_.kept()->bytes_per_s));
}

double Pacer::allowance_bytes_per_s() const {
  const std::optional<Takes>& kept = search_.kept();
  const double rate = size_.is_held
                          ? kept->bytes_per_s * std::max(size_.bytes / kept->file_bytes, 1.0)
                          : size_.bytes / to_seconds(mean_interval_);
  return std::min(rate, top_.bytes_per_s);
}

double Pacer::rate_to_plan_by() const {
  if (!search_.is_trying()) return allowance_bytes_per_s();
  const double presumed =
      search_.lacks_data() ? top_.usual_file_bytes / to_seconds(mean_interval_) : 0;
  return std::min(std::max(search_.kept()->bytes_per_s, presumed), top_.bytes_per_s);
}

double Pacer::usable_bytes() const {
  const double at_top_rate = kFileSlack * top_.bytes_per_s * to_seconds(mean_interval_);
  return std::min({size_.bytes, top_.file_bytes, at_top_rate});
}

// What the diode was last found to take in a tick, or the most if no limit is known.
double Pacer::kept_tick_bytes() const {
  return search_.kept() ? search_.kept()->bytes_per_s * to_seconds(tick_) : top_.file_bytes;
}

}  // namespace weir
