// How long a scan will be, and where it can be cut by time. Both are guesses from a few indexes:
// a wrong one costs time, and never changes an answer.
#pragma once

#include "store/read/snapshot.h"

namespace weir {

struct ScanExtent {
  uint64_t rows = 0;
  // Rising, and within the selection. Each is a whole microsecond, and begins a part that is worth
  // a request of its own. A selection of many series has none, since it is better cut by series.
  std::vector<int64_t> cuts_ns;
};

// Whether it is worth measuring.
bool may_be_long(const Selection& selection);

// Reads the disk, but never the cold store.
ScanExtent measure_scan(const Snapshot& snapshot, const Selection& selection);

}  // namespace weir
