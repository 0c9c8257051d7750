// Finds the size of file at which a diode carries most, with the least delay. It knows nothing of
// folders or uploads: only whether each file was late, and how many bytes the diode has taken.
//
// The sender writes a file each tick, or as soon as the diode lets it. So the size is all that is
// left to choose, and there are two states:
//
//     on time   The diode takes a file each tick. The size grows until a file is late, and then
//               steps back. That keeps a limit on bytes busy, with hardly a queue.
//     held      The diode sets the pace. The size changes only by trial (size_search.h).
#pragma once

#include "link/outbox/size_search.h"

namespace weir {

class Pacer {
 public:
  // No rate or size that is found lies above these.
  struct Top {
    double bytes_per_s = 0;
    double file_bytes = 0;
    double usual_file_bytes = 0;  // which the diode is presumed to take, until that can be tried
  };

  Pacer(Duration tick, Top top);

  void set_top(Top top);
  // What was found no longer holds, so the size grows until files are late again.
  void forget();
  // The same, and the size leaps to the top.
  void release();
  // The size is too small for lost files to be mended, so it is worth a short queue to find out
  // soon whether the diode takes more.
  void hurry();

  // A file is late if it, or one before it, has held the sender up.
  void wrote(uint64_t bytes, bool is_late, Duration now);
  // The diode has just taken some files, and others still wait.
  void took(size_t files, uint64_t bytes, size_t waiting, Duration now);

  // What repeats may fill the next file up to, `elapsed` after the last.
  double grant(Duration elapsed) const;
  // The usual time between two files, and how long the diode may need for one of the present size.
  Duration interval() const { return size_.is_held ? mean_interval_ : tick_; }
  Duration crossing() const;
  // What the next files may carry, and what the diode is found to take over a few seconds.
  double allowance_bytes_per_s() const;
  double found_bytes_per_s() const { return found_bytes_per_s_; }

 private:
  void step_back();
  void grow();
  double usable_bytes() const;
  double kept_tick_bytes() const;
  double rate_to_plan_by() const;

  Duration tick_;
  Top top_;
  TakeMeter meter_;
  SizeSearch search_;
  FileSize size_;
  int on_time_ = 1;        // files in a row
  double mean_bytes_ = 0;  // of the last few files
  Duration mean_interval_;
  std::optional<Duration> wrote_at_;
  double found_bytes_per_s_;
};

}  // namespace weir
