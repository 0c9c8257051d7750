#include "span/ticks.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/vectorized.h"

namespace weir::codec {
namespace {

constexpr int64_t kAheadNsMax = 2'000'000'000;

// A frontier beyond all of this many later ones comes from a wrong clock.
constexpr size_t kWitnesses = 8;

std::vector<int64_t> smooth(const std::vector<Tick>& ticks) {
  std::vector<int64_t> reach_ns(ticks.size());
  int64_t reached_ns = kNoFrontier;
  for (size_t i = 0; i < ticks.size(); ++i) {
    int64_t later_ns = kNoFrontier;
    for (size_t j = i + 1; j < std::min(ticks.size(), i + 1 + kWitnesses); ++j) {
      later_ns = std::max(later_ns, ticks[j].frontier_ns);
    }
    if (later_ns == kNoFrontier || ticks[i].frontier_ns <= later_ns) {
      reached_ns = std::max(reached_ns, ticks[i].frontier_ns);
    }
    reach_ns[i] = reached_ns;
  }
  return reach_ns;
}

}  // namespace

WEIR_VECTORIZED int64_t frontier_of(std::span<const int64_t> times_ns) {
  if (times_ns.empty()) return kNoFrontier;
  // The upper quartile of a sample, so that back-fill may be most of a tick.
  std::array<int64_t, 16> sample{};
  for (size_t i = 0; i < sample.size(); ++i) {
    sample[i] = times_ns[i * times_ns.size() / sample.size()];
  }
  std::ranges::sort(sample);
  int64_t frontier_ns = sample[sample.size() * 3 / 4];
  const int64_t limit_ns =
      std::min(frontier_ns, std::numeric_limits<int64_t>::max() - kAheadNsMax) + kAheadNsMax;
  for (const int64_t time_ns : times_ns) {
    const int64_t plausible = -static_cast<int64_t>(time_ns <= limit_ns);
    frontier_ns = std::max(frontier_ns, (time_ns & plausible) | (kNoFrontier & ~plausible));
  }
  return frontier_ns;
}

TickTable::TickTable(std::vector<Tick> ticks)
    : ticks_(std::move(ticks)), reach_ns_(smooth(ticks_)) {
  // The buckets' range leaves out both ends, where a stray time would stretch it.
  const size_t margin = size() / 64;
  origin_ns_ = reach_ns_[margin];
  const uint64_t range_ns =
      static_cast<uint64_t>(reach_ns_[size() - 1 - margin]) - static_cast<uint64_t>(origin_ns_);
  const size_t bucket_count = 4 * size();
  bucket_shift_ = std::bit_width(range_ns / bucket_count);
  bucket_ticks_.resize(bucket_count + 1);
  size_t tick = 0;
  for (size_t bucket = 0; bucket < bucket_ticks_.size(); ++bucket) {
    while (tick + 1 < size() && bucket_of(reach_ns_[tick]) < bucket) ++tick;
    bucket_ticks_[bucket] = static_cast<uint32_t>(tick);
  }
}

size_t TickTable::search(size_t first, size_t last, int64_t time_ns) const {
  const int64_t* reach = reach_ns_.data();
  return std::lower_bound(reach + first, reach + last, time_ns) - reach;
}

}  // namespace weir::codec
