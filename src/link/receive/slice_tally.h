// Follows, by their labels alone, what a solver can make of some slices. It errs on the safe side:
// what it counts as solved is, but for a chance of one in 2^32 for each column.
#pragma once

#include <set>

#include "link/receive/shelf.h"
#include "link/receive/stream_map.h"

namespace weir {

class SliceTally {
 public:
  // Whether the slice would add anything to those that have been counted, and to the spans that the
  // solver `has`. A mix helps only a solver that still has the others by then, so it never stands
  // in for a plain slice. Ask it of every slice, since each lists spans.
  bool is_new(const Slice& slice, SpanFilter has);
  // Call it only for one that is new.
  void count(const Slice& slice);

  std::set<SpanId> whole_spans() const;
  // Grows with its memory.
  size_t entries() const { return entries_; }

 private:
  struct Mixes {
    ByteRange extent;  // all of them have the unknown shards of this, and no others
    uint64_t count = 0;
  };
  struct Stream {
    StreamMap map;
    std::map<StreamColumn, Mixes> columns;
    // The thin mixes that have several unknown shards, by their oldest layer. No two such depend on
    // each other.
    std::map<StreamColumn, std::map<uint64_t, Slice>> thin;

    void peel(const StreamColumn& column);
    void solve(const StreamColumn& column);
  };

  std::map<SpanId, ByteSet> plain_;
  std::map<uint32_t, Stream> streams_;
  size_t entries_ = 0;
};

}  // namespace weir
