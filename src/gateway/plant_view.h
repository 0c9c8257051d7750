// What a chain's heads have lately said of the plant: how far it has come, and what it still
// repeats. Files of two diodes, of a pile or of rival histories may be mixed. No I/O.
#pragma once

#include <deque>

#include "link/format/manifest.h"

namespace weir::gateway {

class PlantView {
 public:
  void hear(const Manifest& manifest, Duration now);

  // No packet that is still to come has a part of a span up to here.
  Position window_after() const { return window_after_; }
  // Whether it still sends older spans too, plain, in passes that take hours.
  bool has_tail() const { return has_tail_; }
  // A span that begins beyond it is of a history that is no longer being sent.
  Position furthest() const { return furthest_; }
  // What the plant still repeats, and every office should have by now.
  Range due(Duration now) const;
  // Around all that operators have had it send again of late.
  Range resent(Duration now) const;
  void note_resent(Range range, Duration now);
  // As of the last file.
  Position head() const { return head_; }
  Duration log_time() const { return log_time_; }

 private:
  // The files of about a second.
  struct Heard {
    Duration at{};
    Position sending_after;  // the least
    Position head;           // the furthest
  };

  std::deque<Heard> heard_;
  Position window_after_;
  Position furthest_{UINT64_MAX};
  bool has_tail_ = false;
  Range sealed_;
  Position head_;
  Duration log_time_{};
  Range resent_;
  Duration resent_at_{};
};

}  // namespace weir::gateway
