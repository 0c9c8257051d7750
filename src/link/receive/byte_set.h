// A set of bytes of a stream or a span.
#pragma once

#include <map>

#include "link/format/slice.h"

namespace weir {

class ByteSet {
 public:
  void add(ByteRange bytes);
  bool covers(ByteRange bytes) const;
  // The parts of `bytes` that are not in the set, in order.
  std::vector<ByteRange> gaps_in(ByteRange bytes) const;
  uint64_t missing_in(ByteRange bytes) const;
  uint64_t size() const { return size_; }

 private:
  std::map<uint64_t, uint64_t> starts_;  // of the runs, by their ends; no two runs touch
  uint64_t size_ = 0;
};

}  // namespace weir
