// Rows age by their plant's log, and the log of a retired plant stands still. So each replica
// counts the time for which its chain has not moved, and the office's directory records the least
// count. A count goes by the monotonic clock and leaves out all time that is not on record at a
// restart. It can therefore be too low, but no wall clock can make it too high.
//
// A record holds for good, since files may have been thinned by it. It is never added to the
// plant's own time: a plant that was retired by mistake may have been running all along.
#pragma once

#include "store/lineage/history.h"

namespace weir::storage {

// The id of the epoch in which that position was written, or 0 if there is none.
uint64_t epoch_at(const Era& era, Position position);

// A standstill that begins now.
Standstill standstill_at_end(const History& history);

// A store that has lost its files may since have been given another history.
bool is_of(const History& history, const Standstill& standstill);

}  // namespace weir::storage
