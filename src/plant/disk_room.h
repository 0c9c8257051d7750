// How a plant node shares its disk between history, back-fills and live data. On the loop.
//
// A file that is older than the link's window can be dropped to make room; a younger one cannot. So
// young files may fill two thirds of what the store could have, and beyond that only live data is
// taken. On a disk of 90 GB, a back-fill waits once the last 8 h 20 min have written 60 GB.
#pragma once

#include <deque>

#include "link/plan/budget.h"
#include "store/store.h"

namespace weir {

class DiskRoom {
 public:
  DiskRoom(Runtime& runtime, const Store& store, const Budget& budget);

  // Call now and then.
  void measure(Duration log_time);
  // Whether the oldest file should go, if `may_drop` allows.
  bool is_nearly_full() const;
  bool may_drop(const SpanHeader& span, Duration log_time) const;

  bool fits_back_fill(uint64_t entry_bytes) const;
  // Counts an entry until the store's view of the disk has caught up with it.
  void note_back_fill(uint64_t entry_bytes);

 private:
  // Sizes that count for a while.
  struct Window {
    void add(Duration at, uint64_t size);
    void drop_before(Duration time);

    std::deque<std::pair<Duration, uint64_t>> items;
    uint64_t bytes = 0;
  };

  Runtime& runtime_;
  const Store& store_;
  Duration kept_for_;
  Position counted_through_;
  Window young_files_;     // by log time
  Window recent_entries_;  // by this node's clock
};

}  // namespace weir
