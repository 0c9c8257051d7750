// Says when the next file may be written, and how large it may be. The outbox is a queue, so
// whatever waits in it delays the next live span: the aim is that little waits beyond one pick-up.
//
// It joins four parts. WaitingFiles reads the outbox's listings, and PickUpMeter learns how long
// files wait for a diode that polls or delays. Pacer finds the size of file, within what VisitPacer
// allows where that wait is long. The *allowance* is the rate that repeats may fill the link up to.
#pragma once

#include "link/outbox/jitter_meter.h"
#include "link/outbox/pacer.h"
#include "link/outbox/visit_pacer.h"
#include "link/outbox/waiting_files.h"
#include "link/plan/credit.h"
#include "link/plan/plan.h"

namespace weir {

class OutboxGauge {
 public:
  // See WaitingFiles for `remove_after`.
  OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after);

  // As in JitterMeter.
  void ready(Duration now) { jitter_.ready(now); }
  Duration jitter() const { return jitter_.jitter(); }
  void begin_file(Duration now);
  // A file that took from `began` to `now` to write. Behind a backlog or a resend, live spans wait
  // at the office anyway, so a short queue costs nothing and keeps the link full.
  void wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began, Duration now);
  // Takes a listing, once a tick. Returns the files to remove.
  std::vector<std::string> observe(const std::vector<OutboxFile>& listing, Duration now);
  // The same while another node sends: nothing is learnt of the diode's rate.
  std::vector<std::string> tidy(const std::vector<OutboxFile>& listing, Duration now);
  // These three are as in WaitingFiles.
  void trust_reads(bool trusted) { files_.trust_reads(trusted); }
  bool reads_have_lasted() const { return files_.reads_have_lasted(); }
  void lose_sight() { files_.lose_sight(); }
  // The outbox has turned down a file for its size. Files are at most half as large for a while.
  void too_large(uint64_t bytes, Duration now);
  // Holds the allowance below a rate that is known some other way, or lets go of it.
  void limit(std::optional<double> bytes_per_s);
  // As in Pacer.
  void hurry() { pacer_.hurry(); }

  // No file should be written now, for one of the next two reasons.
  bool full() const { return is_blocked() || is_busy(); }
  // The diode has stalled, or the outbox has no room.
  bool is_blocked() const;
  // The diode is at work, but the next file would only wait.
  bool is_busy() const;
  // How long a file may be overdue before that counts as a stall.
  Duration patience() const;
  size_t waiting_files() const { return files_.count(); }
  double taken_bytes_per_s() const { return taken_bytes_per_s_; }
  // How long files wait for a diode that polls.
  Duration pick_up() const { return pick_ups_.pick_up(); }
  // The usual time between two files, which is at least a tick.
  Duration interval() const { return std::max(spacing_, pacer_.interval()); }

  double allowance_bytes_per_s() const { return pacer_.allowance_bytes_per_s(); }
  // What the diode is found to take, which the sender plans by.
  double mean_allowance_bytes_per_s() const { return pacer_.found_bytes_per_s(); }
  // Adds a `share` of what repeats may fill the next file up to, `elapsed` after the last.
  void grant(Credit& credit, Duration elapsed, double share = 1) const;
  // Of the packets in a file, and their labels.
  uint64_t file_bytes_max() const;
  // The smallest file that has lately been turned down for its size.
  std::optional<uint64_t> refused_bytes() const { return refused_bytes_; }
  // The link's configured rate, or the limit.
  double rate_max_bytes_per_s() const;

 private:
  void measure(const TakenFiles& taken, Duration now);
  void learn_pick_up(const TakenFiles& taken, Duration wait, Duration now);
  bool polls_seldom() const;
  void space_for_quick_poller(Duration now);
  uint64_t largest_file_bytes() const;
  Pacer::Top top() const;
  void forget_rate();

  const Plan& plan_;
  uint64_t bytes_max_;
  WaitingFiles files_;
  PickUpMeter pick_ups_;
  JitterMeter jitter_;
  std::optional<double> limit_;
  std::optional<uint64_t> refused_bytes_;
  Duration refused_at_{};
  Duration refusal_life_{};  // longer each time that a refusal comes back
  std::optional<Duration> observed_at_;
  std::optional<Duration> began_at_;
  Duration overdue_{};  // the wait of the next file in line, beyond the usual pick-up
  size_t overdue_files_ = 0;
  Duration took_at_{};
  // The time between the last two takes, if the diode has left files waiting at the last.
  std::optional<Duration> take_gap_;
  double taken_bytes_per_s_ = 0;
  Duration spacing_;  // between files, for a diode that polls
  Duration spaced_at_{};
  double spaced_bytes_per_s_ = 0;  // the rate then
  Duration polled_at_{};           // when it last counted as one
  double best_polled_bytes_per_s_ = 0;
  std::optional<VisitPacer> visit_pacer_;  // while it polls seldom
  Pacer pacer_;
  Pacer while_prompt_;  // as it was when the diode last took a file at once
};

}  // namespace weir
