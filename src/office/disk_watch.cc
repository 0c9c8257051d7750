#include "office/disk_watch.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kSampleEvery = 5min;
constexpr size_t kSamplesMin = 4;
constexpr size_t kSamplesMax = 288;  // a day
constexpr double kDaysLeftMin = 14;
constexpr uint64_t kFreeBytesMin = uint64_t{1} << 30;

}  // namespace

void DiskWatch::observe(DiskSpace space, uint64_t stored_bytes, Duration now) {
  space_ = space;
  if (!samples_.empty() && now - samples_.back().time < kSampleEvery) return;
  samples_.push_back({now, stored_bytes});
  if (samples_.size() > kSamplesMax) samples_.pop_front();
}

std::optional<double> DiskWatch::days_left() const {
  if (samples_.size() < kSamplesMin) return std::nullopt;
  // The median rate, since a catch-up, a move or a compaction is no trend.
  std::vector<double> rates;
  for (size_t index = 1; index < samples_.size(); ++index) {
    const Sample& from = samples_[index - 1];
    const Sample& to = samples_[index];
    rates.push_back((static_cast<double>(to.stored_bytes) - static_cast<double>(from.stored_bytes)) /
                    to_seconds(to.time - from.time));
  }
  std::ranges::sort(rates);
  const double bytes_per_second = rates[(rates.size() - 1) / 2];
  if (bytes_per_second <= 0) return std::nullopt;
  return static_cast<double>(space_.free_bytes) / bytes_per_second / to_seconds(24h);
}

std::vector<Alarm> DiskWatch::alarms() const {
  const std::optional<double> days = days_left();
  const bool nearly_full = space_.free_bytes < std::min(kFreeBytesMin, space_.total_bytes / 10);
  if (!nearly_full && days.value_or(kDaysLeftMin) >= kDaysLeftMin) return {};
  return {{"office_disk_filling",
           fmt::format("the data disk has {:.1f} GB free{}", static_cast<double>(space_.free_bytes) / 1e9,
                       days ? fmt::format(", enough for {:.1f} days", *days) : ""),
           "Enlarge the disk, add a node with `weir node add`, or set office.retention."}};
}

}  // namespace weir
