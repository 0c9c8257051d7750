// Judges from the files that wait in the outbox how much the diode takes. The outbox is a queue, so
// whatever waits in it delays the next live span: the aim is that nothing waits beyond one pick-up.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "link/plan/credit.h"
#include "link/plan/plan.h"

namespace weir {

class OutboxGauge {
 public:
  // With `remove_after`, the diode never deletes, so waiting files say nothing about it.
  OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after);

  // A file that took from `began` to `now` to write. Behind a backlog, live spans wait at the
  // office anyway, so a short queue costs nothing and keeps the link full.
  void wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began, Duration now);
  // Takes a listing, once a tick. Returns the files to remove: those that the diode passed over
  // long ago, or that one which never deletes has had its time to read.
  std::vector<std::string> observe(const std::vector<std::string>& waiting, Duration now);

  // No more files should be written.
  bool full() const;
  // How long a file may be overdue before that counts as a stall.
  Duration patience() const { return std::max<Duration>(4 * plan_.tick, 400ms); }
  size_t waiting_files() const { return entries_.size(); }
  double taken_bytes_per_s() const { return taken_bytes_per_s_; }
  // The time between a polling diode's visits, once it has shown twice.
  Duration pick_up() const { return pick_up_; }

  // Adds what repeats may use of the time since the last file. The allowance falls quickly while
  // files queue, and climbs back to the link's rate.
  void grant(Credit& credit, Duration elapsed) const;
  double mean_allowance_bytes_per_s() const { return mean_allowance_; }

 private:
  struct Entry {
    std::string name;
    uint64_t bytes = 0;
    Duration since{};
    bool passed_over = false;  // a later file was taken
  };
  struct Taken {
    size_t files = 0;
    uint64_t bytes = 0;
    uint64_t largest_bytes = 0;
  };
  struct Visit {
    Duration at{};
    Duration wait{};
  };

  // A rate that a slow link was found to carry without a queue.
  struct Ceiling {
    double bytes_per_s = 0;
    Duration until{};
  };

  Taken forget_taken(const std::vector<std::string>& waiting, Duration now);
  Duration longest_wait(Duration now) const;
  void learn_pick_up(const Taken& taken, Duration wait, Duration now);
  void measure(const Taken& taken, Duration now);
  void learn_ceiling(Duration now);
  void adapt(bool queueing, Duration elapsed);
  void forget_rate();

  const Plan& plan_;
  uint64_t bytes_max_;
  std::optional<Duration> remove_after_;
  std::deque<Entry> entries_;  // oldest first
  std::deque<Visit> visits_;
  std::optional<Duration> quiet_since_;  // files have waited, and none was taken
  std::optional<Duration> observed_at_;
  Duration pick_up_{};
  Duration overdue_{};  // the wait of the next file in line, beyond the usual pick-up
  double taken_bytes_per_s_ = 0;
  Duration delay_{};  // of the last file
  std::optional<Ceiling> ceiling_;
  double allowance_;
  double mean_allowance_;
};

}  // namespace weir
