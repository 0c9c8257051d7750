// Runs of positions.
//
// A *plant position* is an index in the log of one lineage; spans and boundaries carry these. A
// *shown position* counts on across lineage breaks, so it never goes backward. Until the first
// break the two are equal.
#pragma once

#include "span/header.h"

namespace weir {

// The plant positions (after, last].
struct Range {
  Position after;
  Position last;

  bool has(Position position) const { return after < position && position <= last; }
  bool covers(const Range& other) const { return after <= other.after && other.last <= last; }
  bool overlaps(const Range& other) const { return after < other.last && other.after < last; }
  auto operator<=>(const Range&) const = default;
};

inline Range range_of(const SpanHeader& header) {
  return {header.after.position, header.last.position};
}

struct Gap {
  Boundary after;
  Boundary last;

  bool operator==(const Gap&) const = default;
};

struct EraPosition {
  uint64_t era = 0;   // how many breaks come before its lineage
  Position position;  // a plant position

  bool operator==(const EraPosition&) const = default;
};

}  // namespace weir
