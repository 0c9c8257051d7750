// Follows the files in an outbox from one listing to the next: which the diode has taken, how long
// the others have waited, and which the sender must remove.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "link/outbox/outbox.h"
#include "link/outbox/pick_up_meter.h"

namespace weir {

class WaitingFiles {
 public:
  // With `remove_after`, the diode never deletes. A file then counts as taken once it has been
  // read. Where reads may not show, waiting files say nothing about the diode until some have, and
  // go by age.
  explicit WaitingFiles(std::optional<Duration> remove_after) : remove_after_(remove_after) {}

  void add(std::string name, uint64_t bytes, Duration now) {
    entries_.push_back({std::move(name), bytes, now});
  }
  // Before a listing: see Outbox::shows_every_read.
  void trust_reads(bool trusted) { reads_are_trusted_ = trusted; }
  // A listing has failed. The diode may be down too, so no file ages until the next listing.
  void lose_sight() { lost_sight_ = true; }
  TakenFiles forget_taken(const std::vector<OutboxFile>& listing, Duration now);
  // Returns the files to remove: those that the diode passed over long ago, or that one which never
  // deletes has had its time to read. A diode that deletes does so at least every `take_within`.
  std::vector<std::string> forget_stale(Duration now, Duration take_within);

  // Whether a file that is still listed has really not been taken.
  bool sees_takes(Duration now) const;
  // Whether reads have gone on for so long that their end would mean that the diode has stopped.
  bool reads_have_lasted() const {
    return remove_after_ && read_at_ && *read_at_ - reading_since_ >= *remove_after_;
  }
  // How long files stay once they are taken, if they do.
  std::optional<Duration> kept_for() const { return diode_deletes_ ? std::nullopt : remove_after_; }

  size_t count() const { return entries_.size(); }
  // These two leave out the files that the diode has passed over.
  size_t count_waiting_for(Duration age, Duration now) const;
  Duration longest_wait(Duration now) const;
  // Of all files in the outbox, taken or not. Empty if there are none.
  std::optional<uint64_t> bytes() const;

 private:
  struct Entry {
    std::string name;
    uint64_t bytes = 0;
    Duration since{};
    bool passed_over = false;           // a later file was taken
    std::optional<Duration> opened_at;  // if that passed for a read, and no longer does
  };

  // Whether each file has been read, by its name.
  using Listed = std::map<std::string_view, bool>;

  void review_read(Listed& listed, Duration now);
  Duration held_since(const Entry& entry, Duration now) const;
  void note_read(Duration now);
  void note_gone(const Entry& entry, Duration now);

  std::optional<Duration> remove_after_;
  std::deque<Entry> entries_;  // not taken yet, oldest first
  std::deque<Entry> read_;     // taken but not deleted, since they were seen to be
  bool reads_are_trusted_ = false;
  bool lost_sight_ = false;
  bool diode_deletes_ = false;  // in spite of `remove_after_`, for as long as it goes on
  Duration deleted_at_{};
  Duration listed_at_{};
  std::optional<Duration> read_at_;
  Duration reading_since_{};  // with no pause that is too long for a diode that polls
};

}  // namespace weir
