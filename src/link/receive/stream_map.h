// What a receiver knows of one stream: where its spans lie, and which of their bytes it has.
#pragma once

#include <optional>

#include "link/receive/byte_set.h"

namespace weir {

class StreamMap {
 public:
  enum class Listing : uint8_t {
    old,
    added,
    // It cannot be of the same stream as the others, and is left out. A plant that was restored
    // from a backup gives new spans the places of those that it has lost.
    contradicts,
  };

  Listing list(const PlacedSpan& placed);
  std::optional<uint64_t> offset_of(const SpanId& span) const;
  // The listed spans that overlap `bytes`, in order.
  std::vector<PlacedSpan> spans_in(ByteRange bytes = {0, UINT64_MAX}) const;
  void forget_before(uint64_t offset);
  const ByteSet& listed() const { return listed_; }

  ByteSet known;

 private:
  std::map<uint64_t, PlacedSpan> spans_;  // by the ends of their extents
  std::map<SpanId, uint64_t> offsets_;
  ByteSet listed_;
};

}  // namespace weir
