// Lets a replica leave out samples that a statement would only throw away. The worker still applies
// its own conditions and limit, so a sieve may let too much through, and never too little.
#pragma once

#include <limits>

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

// Inclusive. It holds no string.
struct ValueRange {
  double min = -std::numeric_limits<double>::infinity();
  double max = std::numeric_limits<double>::infinity();
};

struct Sieve {
  std::vector<ValueRange> values;  // if any, only samples in one of these are wanted
  // If not zero, only this many are wanted: the earliest or the latest of all selected samples,
  // with any others of the same microsecond. Not together with `values`.
  uint64_t count = 0;
  bool latest = false;
  // If not zero, only the samples with this many of the lowest or the highest values are wanted,
  // with any others of those values. Not together with the above.
  uint64_t extremes = 0;
  bool highest = false;
  bool strings_first = false;  // they have no value, which may count as beyond all
};

// Sends pages with one cell, the value.
Status send_samples(const Snapshot& snapshot, Selection selection, const Sieve& sieve,
                    PageSink& sink);

}  // namespace weir
