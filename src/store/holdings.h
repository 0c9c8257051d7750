// What a store has, in terms that can be sent to a peer or shown to a person.
//
// A *plant position* is an index in the log of one lineage; spans and boundaries carry these. A
// *shown position* counts on across lineage breaks, so it never goes backward. Until the first
// break the two are equal.
#pragma once

#include <string>
#include <vector>

#include "span/header.h"

namespace weir {

// The plant positions (after, last].
struct Range {
  Position after;
  Position last;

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

// What the receiver rule makes of a span.
enum class Verdict : uint8_t {
  discard,  // already here or on its way to the disk, expired, or too far ahead for the space
  apply,
  hold,  // beyond a gap
  fork,  // from another history
};

// An operator's decision to go on with another history of the source, or past a gap for good.
struct LineageBreak {
  Position old_last;     // the earlier lineage is read up to this plant position
  uint64_t lineage = 0;  // of the spans to take from now on; it may equal the earlier one
  Position new_after;    // 0, or the plant position after which a sealed span begins
  int64_t wall_ns = 0;
  std::string actor;
  std::string reason;
  // A restored plant repeats what earlier lineages hold, up to this plant position. That part is
  // not read again, since it would undo their later corrections and deletions. Nor is the rest of
  // a tick that was open here: a row does not say which entry of its tick wrote it.
  Position shared_through;
  // Unless 0: the earlier lineage went on with an election there, and the new one did not. Its
  // ticks from there to the one that was open here may hold saved writes, and may hold requests
  // that the earlier lineage dropped and took again. So they are read, but overrule nothing that
  // was written since the two parted.
  Position doubted_through;

  bool operator==(const LineageBreak&) const = default;
};

struct EraPosition {
  uint64_t era = 0;   // how many breaks come before its lineage
  Position position;  // a plant position
};

// What is read of one lineage.
struct LineageExtent {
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
