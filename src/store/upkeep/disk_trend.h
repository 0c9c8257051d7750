#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/time.h"

namespace weir::storage {

// Tells from a day of readings when a disk will be full, whoever is filling it.
class DiskTrend {
 public:
  void note(Duration now, uint64_t free_bytes) {
    free_bytes_ = static_cast<double>(free_bytes);
    if (!readings_.empty() && now < readings_.back().time + 1min) return;
    readings_.push_back({now, free_bytes_});
    if (now > readings_.front().time + 24h) readings_.pop_front();
  }

  // At the slower pace of the two halves of the readings, so that one burst (such as a catch-up)
  // is no trend. Empty in the first hour, and while the disk is not filling.
  std::optional<double> days_left() const {
    if (readings_.empty() || readings_.back().time < readings_.front().time + 1h) return {};
    const Reading& middle = readings_[readings_.size() / 2];
    const double pace =
        std::min(bytes_per_day(readings_.front(), middle), bytes_per_day(middle, readings_.back()));
    return pace > 0 ? std::optional(free_bytes_ / pace) : std::nullopt;
  }

 private:
  struct Reading {
    Duration time;
    double free_bytes;
  };

  static double bytes_per_day(const Reading& from, const Reading& to) {
    if (to.time == from.time) return 0;
    return (from.free_bytes - to.free_bytes) / (to_seconds(to.time - from.time) / 86'400);
  }

  std::deque<Reading> readings_;
  double free_bytes_ = 0;
};

}  // namespace weir::storage
