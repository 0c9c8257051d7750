// What a store has, in terms that can be sent to a peer or shown to a person.
#pragma once

#include <vector>

#include "store/common/range.h"

namespace weir {

// What the receiver rule makes of a span.
enum class Verdict : uint8_t {
  discard,  // already here or on its way to the disk, expired, or too far ahead for the space
  apply,
  hold,  // beyond a gap
  fork,  // from another history
};

// What is read of one lineage.
struct LineageExtent {
  uint64_t lineage = 0;
  std::vector<Epoch> epochs;  // that begin in it
  Position last;              // a plant position
};

// Of the first lineage that is not complete, which is nearly always the newest.
struct Holdings {
  uint64_t breaks = 0;            // how many the store knows of
  uint64_t era = 0;               // how many of them come before this lineage
  Position applied;               // plant position; all before it is here, or has expired
  std::vector<Range> held;        // the first few runs beyond `applied`, in order
  std::vector<Range> held_files;  // the same, of sealed spans alone
  std::vector<Range> damaged;     // the first few applied ranges that wait for a sound copy

  bool operator==(const Holdings&) const = default;
};

}  // namespace weir
