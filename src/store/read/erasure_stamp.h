// What a mark remembers of the rows that retention had taken out, hidden or erased, when it was
// taken. It is one number, positive as a BIGINT, and 0 if no row was missing.
//
//   18 bits: up to this shown position, rows of any series may have been missing
//   18 bits: up to this one, rows of the series that some rule matches
//   27 bits: a hash of just what was missing
//
// Each position is rounded up to 13 significant bits, which is half a day in ten years.
#pragma once

#include "base/ordinal.h"
#include "span/model.h"

namespace weir::storage {

struct ErasureStamp {
  Position of_all;
  Position by_rules;
  uint64_t hash = 0;

  uint64_t pack() const;
  static ErasureStamp unpack(uint64_t number);
};

// Adds the end of what one length has erased to `hash`, as release 0.2.0 did for its marks.
uint64_t hash_erased_end(size_t era, Position through, uint64_t hash);

}  // namespace weir::storage
