// Learns the rhythm of a diode that polls, from the files that leave the outbox.
//
// Three things make files wait, and each wants another answer from the sender:
//
//     a slow link   files leave one by one, each after the time that its bytes need
//     a poller      nothing leaves, then many files do, again and again
//     a stall       the same, but once
//
// A *visit* is a pause that the files before and after it do not explain: those that follow leave
// much faster than one of them would have in that time. Two visits make a poller. After a long
// pause, one is given the benefit of the doubt, until a new file leaves without waiting for
// another. A diode for which no file has waited for two rounds does not poll, or no longer does.
// Nor does one that has taken several files in a row, each before the next was written.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace weir {

// The files that left the outbox between two listings.
struct TakenFiles {
  size_t files = 0;
  uint64_t bytes = 0;
  uint64_t largest_bytes = 0;

  void add(const TakenFiles& more);
};

class PickUpMeter {
 public:
  explicit PickUpMeter(Duration tick) : tick_(tick) {}

  // After each listing. `wait` is that of the oldest file before it, and `emptied` whether none is
  // left.
  void observe(const TakenFiles& taken, Duration wait, bool emptied, Duration now);

  // How long a file waits for the diode when there is no queue. Zero unless it polls.
  Duration pick_up() const { return pick_up_; }
  // Whether the last file has left before the next was written.
  bool is_prompt() const;
  // A longer wait is a queue or a stall.
  Duration wait_max() const;
  // How fast files left during the visit before the newest, or else during that one.
  double visit_bytes_per_s() const;
  // For how long files have waited while none was taken.
  Duration quiet_for(Duration now) const { return now - quiet_since_.value_or(now); }

 private:
  // Files that leave after a pause.
  struct Run {
    Duration began{};
    Duration pause{};
    Duration wait{};             // of its first file
    uint64_t blocker_bytes = 0;  // the largest file that may have caused the pause
    TakenFiles taken;
    Duration ended{};  // so far
  };
  struct Visit {
    Duration began{};
    Duration wait{};
  };

  double bytes_per_s(const Run& run) const;
  bool is_visit(const Run& run) const;
  void note_visit(const Run& run);
  void judge(Duration now);

  Duration tick_;
  std::optional<Duration> quiet_since_;
  Duration waited_at_{};       // when a file was last seen to wait for a good part of a round
  uint64_t prompt_files_ = 0;  // in a row
  uint64_t last_largest_bytes_ = 0;
  std::optional<Run> candidate_;  // until it is as long as its pause
  std::optional<Run> visit_;      // the newest
  std::optional<Run> visit_before_;
  bool visit_goes_on_ = false;
  bool on_trial_ = false;  // the first visits are believed, though they may have been stalls
  std::deque<Visit> visits_;
  Duration pick_up_{};
};

}  // namespace weir
