// Estimates how long a chain's catch-up will still take.
//
// What has been installed is a poor guide: spans are solved unevenly, many of them near the end.
// So the estimate starts from what the plant states for an outage of this length. If packets queue
// inside the office, it is the time that the replica needs for all that the link brings in that
// stated time.
#pragma once

#include <deque>

#include "office/cluster/report.h"

namespace weir::office {

class CatchUpMeter {
 public:
  struct Reading {
    Duration now{};
    Duration missing{};         // plant time in gaps
    uint64_t taken_bytes = 0;   // running total of the packets that the replica has worked through
    uint64_t queued_bytes = 0;  // those that have crossed, and wait for it
  };

  // Several times a second, from when files arrive again until no gap is left.
  void observe(const Reading& reading);
  // `link_time` is how long the link needs from the first reading, if the plant says so.
  CatchUp estimate(std::optional<Duration> link_time);

 private:
  Duration elapsed() const { return readings_.back().now - first_.now; }
  std::optional<Duration> office_time_left(Duration link_time);
  std::optional<Duration> extrapolated() const;

  Reading first_;
  std::deque<Reading> readings_;  // of the last half minute
  Duration missing_max_{};
  double needed_bytes_ = 0;
};

}  // namespace weir::office
