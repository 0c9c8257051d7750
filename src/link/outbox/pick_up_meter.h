// Learns the rhythm of a diode that polls, from the files that leave the outbox.
//
// Four things make files wait, and each wants another answer from the sender:
//
//     a slow link   files leave one by one, each after the time that its bytes need
//     a poller      nothing leaves, then many files do, again and again
//     a stall       the same, but once
//     a delay       each file leaves once it is of some age, so all at the pace of their writing
//
// A *visit* is a pause that the files before and after it do not explain: those that follow leave
// much faster than one of them would have in that time. Two visits make a poller. After a long
// pause, one is given the benefit of the doubt, until a new file leaves without waiting for
// another. A diode for which no file has waited for two rounds does not poll, or no longer does.
// Nor does one that has taken several files in a row, each before the next was written.
//
// A delay begins like a visit that does not end. Each further round in which files wait as long as
// before counts as one more.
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
  Duration last_wait{};  // of the newest

  void add(const TakenFiles& later);
};

// The mean size of some files, and the time from the taking of one to the next.
struct FilePace {
  double bytes = 0;
  Duration time{};

  double bytes_per_s() const { return bytes / to_seconds(time); }
};

class PickUpMeter {
 public:
  // What a listing says about the diode's speed.
  struct Sighting {
    // Of the latest files whose pace the diode has set, and not their writing.
    std::optional<FilePace> pace;
    // A round has ended in which the diode has kept up, with no pause to measure it by.
    bool is_calm_round = false;
  };

  explicit PickUpMeter(Duration tick) : tick_(tick) {}

  // After each listing. `wait` is that of the oldest file before it, and `emptied` whether none is
  // left.
  Sighting observe(const TakenFiles& taken, Duration wait, bool emptied, Duration now);

  // How long a file waits for the diode when there is no queue. Zero unless it polls or delays.
  Duration pick_up() const { return pick_up_; }
  // Whether the last file has left before the next was written.
  bool is_prompt() const;
  // A longer wait is a queue or a stall.
  Duration wait_max() const;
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

  // The time between the takes of one run or more, and the bytes that crossed in it.
  struct Gaps {
    double count = 0;
    double bytes = 0;
    double seconds = 0;
  };

  double bytes_per_s(const Run& run) const;
  bool is_visit(const Run& run) const;
  void note_visit(const Run& run);
  void judge(Duration now);
  Sighting end_round(Duration now);
  Gaps gaps_of(const Run& run) const;
  std::optional<FilePace> pace_of(const Gaps& gaps) const;
  void measure(const Run& visit);
  std::optional<FilePace> visit_pace() const;

  Duration tick_;
  std::optional<Duration> quiet_since_;
  Duration waited_at_{};       // when a file was last seen to wait for a good part of a round
  uint64_t prompt_files_ = 0;  // in a row
  uint64_t last_largest_bytes_ = 0;
  std::optional<Run> candidate_;  // until it is as long as its pause
  std::optional<Run> visit_;      // the newest
  size_t files_before_ = 0;       // of the one before that
  Gaps measured_;                 // in that one, or in the last few if they are short
  std::optional<Run> round_;      // all that has left since the diode last showed its pace
  bool visit_goes_on_ = false;
  bool on_trial_ = false;  // the first visits are believed, though they may have been stalls
  std::deque<Visit> visits_;
  Duration pick_up_{};
};

}  // namespace weir
