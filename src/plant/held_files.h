// The files that a plant node may not drop yet, and how much they will come to as live data goes
// on.
#pragma once

#include <deque>

#include "link/plan/plan.h"
#include "store/store.h"

namespace weir {

class HeldFiles {
 public:
  explicit HeldFiles(const Budget& budget)
      : plan_(budget), kept_for_(budget.outage + 2 * budget.catch_up) {}

  // Call now and then. The link has finished with all up to `carried`.
  void update(const Store& store, Duration log_time, Position carried);

  // Whether a file that ended at log time `made` stays in any case, so that it can be resent.
  bool is_young(Duration made, Duration now) const { return now - made < kept_for_; }
  uint64_t bytes() const { return all_.bytes; }
  // The live data that will have come by the time that the oldest of them may go. That is later on
  // a link that is small for the data.
  uint64_t coming_bytes() const { return coming_bytes_; }

 private:
  struct Sum {
    uint64_t bytes = 0;
    Duration length{};

    double bytes_per_s() const {
      return static_cast<double>(bytes) / to_seconds(std::max<Duration>(length, 1ms));
    }
    void operator+=(const Sum& other) { *this = {bytes + other.bytes, length + other.length}; }
    void operator-=(const Sum& other) { *this = {bytes - other.bytes, length - other.length}; }
  };
  struct File {
    Boundary last;
    Sum size;
    bool is_live = false;  // no sample in it is of a back-fill's age
    bool has_live = false;
  };

  void foresee();

  Plan plan_;
  Duration kept_for_;
  Position counted_through_;
  std::deque<File> files_;
  Sum all_;
  Sum live_;
  double live_bytes_per_s_ = 0;
  uint64_t coming_bytes_ = 0;
};

}  // namespace weir
