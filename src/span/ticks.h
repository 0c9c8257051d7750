// A span's ticks, numbered from zero. Inside this module a row's position column holds the number
// of its tick, which is stored as its distance from the tick that the row's time suggests.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "span/model.h"

namespace weir::codec {

inline constexpr int64_t kNoFrontier = std::numeric_limits<int64_t>::min();

struct Tick {
  Position position;  // of the boundary that closes it
  // How far the collectors' clocks had come: a hint, on which only the span's size depends.
  int64_t frontier_ns = kNoFrontier;
};

// The newest of one tick's times, leaving out those of clocks that are far ahead of most.
int64_t frontier_of(std::span<const int64_t> times_ns);

class TickTable {
 public:
  // At least one.
  explicit TickTable(std::vector<Tick> ticks);

  const std::vector<Tick>& ticks() const { return ticks_; }
  size_t size() const { return ticks_.size(); }

  // The frontier, smoothed so that it never falls.
  int64_t reach_ns(size_t tick) const { return reach_ns_[tick]; }
  // The first tick that reaches this time, or else the last.
  uint64_t tick_at(int64_t time_ns) const {
    const size_t bucket = bucket_of(time_ns);
    size_t tick = bucket_ticks_[bucket];
    const size_t last = bucket_ticks_[bucket + 1];
    if (last - tick > 1) [[unlikely]]
      return search(tick, last, time_ns);
    return std::min(tick + static_cast<size_t>(reach_ns_[tick] < time_ns), last);
  }

  // Calls `visit(index, tick_at(time + lag))` for each of these sorted times; the sum may wrap.
  template <class Visit>
  void for_each_tick(std::span<const int64_t> times_ns, uint64_t lag_ns, const Visit& visit) const {
    const auto lagged = [&](size_t i) { return static_cast<int64_t>(times_ns[i] + lag_ns); };
    const size_t count = times_ns.size();
    size_t tick = tick_at(lagged(0));
    const size_t last = tick_at(lagged(count - 1));
    if (lagged(0) > lagged(count - 1) || 2 * (last - tick) > count) {
      for (size_t i = 0; i < count; ++i) visit(i, tick_at(lagged(i)));
      return;
    }
    // Where rows far outnumber ticks, walking both is cheaper than looking each up.
    const int64_t* reach_ns = reach_ns_.data();
    for (size_t i = 0; i < count; ++i) {
      while (reach_ns[tick] < lagged(i) && tick < last) ++tick;
      visit(i, tick);
    }
  }

 private:
  size_t bucket_of(int64_t time_ns) const {
    const uint64_t offset_ns =
        static_cast<uint64_t>(std::max(time_ns, origin_ns_)) - static_cast<uint64_t>(origin_ns_);
    return std::min<uint64_t>(offset_ns >> bucket_shift_, bucket_ticks_.size() - 2);
  }
  size_t search(size_t first, size_t last, int64_t time_ns) const;

  std::vector<Tick> ticks_;
  std::vector<int64_t> reach_ns_;
  // Time in equal buckets, each with the first tick that can be the answer for a time in it.
  std::vector<uint32_t> bucket_ticks_;
  int64_t origin_ns_ = 0;
  unsigned bucket_shift_ = 0;
};

}  // namespace weir::codec
