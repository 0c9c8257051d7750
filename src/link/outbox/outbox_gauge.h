// Judges from the files that wait in the outbox how much the diode takes. The outbox is a queue, so
// whatever waits in it delays the next live span: the aim is that nothing waits beyond one pick-up.
//
// The *allowance* is the rate that repeats may fill the link up to.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "link/outbox/outbox.h"
#include "link/outbox/pick_up_meter.h"
#include "link/plan/credit.h"
#include "link/plan/plan.h"

namespace weir {

class OutboxGauge {
 public:
  // With `remove_after`, the diode never deletes. A file then counts as taken once it has been
  // read. Where reads may not show, waiting files say nothing about the diode until some have, and
  // go by age.
  OutboxGauge(const Plan& plan, uint64_t bytes_max, std::optional<Duration> remove_after);

  void begin_file(Duration now);
  // A file that took from `began` to `now` to write. Behind a backlog or a resend, live spans wait
  // at the office anyway, so a short queue costs nothing and keeps the link full.
  void wrote(std::string name, uint64_t bytes, bool in_backlog, Duration began, Duration now);
  // Takes a listing, once a tick. Returns the files to remove: those that the diode passed over
  // long ago, or that one which never deletes has had its time to read.
  std::vector<std::string> observe(const std::vector<OutboxFile>& listing, Duration now);
  // The same while another node sends: nothing is learnt of the diode's rate.
  std::vector<std::string> tidy(const std::vector<OutboxFile>& listing, Duration now);
  // Before a listing: see Outbox::shows_every_read.
  void trust_reads(bool trusted) { reads_are_trusted_ = trusted; }
  // Whether reads have gone on for so long that their end would mean that the diode has stopped.
  bool reads_have_lasted() const {
    return remove_after_ && read_at_ && *read_at_ - reading_since_ >= *remove_after_;
  }
  // A listing has failed. The diode may be down too, so no file ages until the next listing.
  void lose_sight() { lost_sight_ = true; }
  // The outbox has turned down a file for its size. Files are at most half as large for a while.
  void too_large(uint64_t bytes, Duration now);
  // Holds the allowance below a rate that is known some other way, or lets go of it.
  void limit(std::optional<double> bytes_per_s);

  // See Loader::ample_bytes_per_s.
  void note_ample(double bytes_per_s) { ample_bytes_per_s_ = bytes_per_s; }

  // No more files should be written.
  bool full() const;
  // How long a file may be overdue before that counts as a stall.
  Duration patience() const { return std::max<Duration>(4 * plan_.tick, 400ms); }
  size_t waiting_files() const { return entries_.size(); }
  double taken_bytes_per_s() const { return taken_bytes_per_s_; }
  // How long files wait for a diode that polls.
  Duration pick_up() const { return pick_ups_.pick_up(); }

  // It falls quickly while files queue, and climbs back to the link's rate.
  double allowance_bytes_per_s() const { return allowance_; }
  // Adds a `share` of what repeats may use of the time since the last file.
  void grant(Credit& credit, Duration elapsed, double share = 1) const;
  // Of the packets in a file, and their labels.
  uint64_t file_bytes_max() const;
  // The smallest file that has lately been turned down for its size.
  std::optional<uint64_t> refused_bytes() const { return refused_bytes_; }
  // The link's configured rate, or the limit.
  double rate_max_bytes_per_s() const;
  // What has been granted lately, over all the time: also that in which no file could be written.
  double mean_allowance_bytes_per_s() const { return mean_allowance_; }

 private:
  struct Entry {
    std::string name;
    uint64_t bytes = 0;
    Duration since{};
    bool passed_over = false;           // a later file was taken
    std::optional<Duration> opened_at;  // if that passed for a read, and no longer does
  };

  // A rate that a slow link was found to carry without a queue.
  struct Ceiling {
    double bytes_per_s = 0;
    Duration found_at{};
  };

  // Whether each file has been read, by its name.
  using Listed = std::map<std::string_view, bool>;

  void review_read(Listed& listed, Duration now);
  Duration held_since(const Entry& entry, Duration now) const;
  TakenFiles forget_taken(const std::vector<OutboxFile>& listing, Duration now);
  std::vector<std::string> forget_stale(Duration now);
  bool polls_seldom() const;
  void note_read(Duration now);
  bool sees_takes(Duration now) const;
  Duration longest_wait(Duration now) const;
  void learn_pick_up(const TakenFiles& taken, Duration wait, Duration now);
  void measure(const TakenFiles& taken, Duration now);
  void note_gone(const Entry& entry, Duration now);
  void learn_ceiling(Duration now);
  Duration ceiling_life(const Ceiling& ceiling) const;
  bool is_starved() const { return mean_allowance_ < ample_bytes_per_s_; }
  void adapt(bool queueing);
  void forget_rate();
  double top_bytes_per_s() const;
  double least_bytes_per_s() const;
  double held_bytes_per_s_max() const;
  uint64_t next_file_bytes() const;
  Duration granted_time(Duration elapsed) const;

  const Plan& plan_;
  uint64_t bytes_max_;
  std::optional<Duration> remove_after_;
  std::optional<double> limit_;
  std::deque<Entry> entries_;  // not taken yet, oldest first
  std::deque<Entry> read_;     // taken but not deleted, since they were seen to be
  bool reads_are_trusted_ = false;
  bool lost_sight_ = false;
  bool diode_deletes_ = false;  // in spite of `remove_after_`, for as long as it goes on
  Duration deleted_at_{};
  Duration listed_at_{};
  std::optional<Duration> read_at_;
  Duration reading_since_{};  // with no pause that is too long for a diode that polls
  std::optional<uint64_t> refused_bytes_;
  Duration refused_at_{};
  Duration refusal_life_{};  // longer each time that a refusal comes back
  PickUpMeter pick_ups_;
  std::optional<Duration> observed_at_;
  std::optional<Duration> began_at_;
  Duration mean_interval_;  // between files
  Duration mean_granted_;   // the part of that which a file had the allowance of
  Duration overdue_{};      // the wait of the next file in line, beyond the usual pick-up
  double taken_bytes_per_s_ = 0;
  double taken_bytes_per_s_max_ = 0;
  double ample_bytes_per_s_ = 0;
  int nearly_late_ = 0;  // files in a row, up to the last
  std::optional<Ceiling> ceiling_;
  std::optional<Duration> capped_at_;  // when there last was one
  Duration slow_since_{};              // the first of those that have followed each other
  double allowance_;
  double mean_allowance_;
};

}  // namespace weir
