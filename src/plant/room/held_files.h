// The files that a plant node may not drop yet, and how much they will come to as live data goes
// on.
#pragma once

#include <deque>

#include "link/plan/plan.h"
#include "plant/log/state_machine.h"
#include "store/store.h"

namespace weir {

class HeldFiles {
 public:
  explicit HeldFiles(const Budget& budget)
      : plan_(budget), kept_for_(budget.outage + 2 * budget.catch_up) {}

  // Counts its live samples, which are those that are not of a back-fill's age.
  void note(const ClosedTick& tick);
  // Call now and then. The link has finished with all up to `carried`.
  void update(const Store& store, Duration log_time, Position carried);

  // Whether a file that ended at log time `made` stays in any case, so that it can be resent.
  bool is_young(Duration made, Duration now) const { return now - made < kept_for_; }
  uint64_t bytes() const { return all_.bytes; }
  // The live data that will have come, less what will have gone, by the time that the newest of
  // them may go. That is later on a link that is small for the data.
  uint64_t coming_bytes() const { return coming_bytes_; }

 private:
  struct Sum {
    uint64_t bytes = 0;
    uint64_t live_rows = 0;

    void operator+=(const Sum& other) {
      *this = {bytes + other.bytes, live_rows + other.live_rows};
    }
    void operator-=(const Sum& other) {
      *this = {bytes - other.bytes, live_rows - other.live_rows};
    }
  };
  struct File {
    Boundary last;
    Sum size;
    bool is_live = false;  // but for a tenth of its rows
  };
  struct CountedTick {
    Boundary last;
    uint64_t live_rows = 0;
  };

  uint64_t live_rows_in(const SpanHeader& file) const;
  double bytes_per_live_row() const;
  double live_rows_per_s(Duration log_time) const;
  Duration window(double bytes_per_s) const;

  Plan plan_;
  Duration kept_for_;
  Position counted_through_;
  std::deque<CountedTick> ticks_;  // of the last seal interval, and all that are in no file yet
  std::deque<File> files_;
  Sum all_;
  Sum live_files_;
  Duration window_ = kept_for_;
  uint64_t coming_bytes_ = 0;
};

}  // namespace weir
