#pragma once

#include "span/header.h"
#include "store/common/range.h"

namespace weir {

// One span's bytes, of whichever history. It is a tagged record.
struct SpanId {
  Range range;
  SpanKind kind = SpanKind::live;
  uint64_t last_hash = 0;  // of the boundary at `range.last`
  uint64_t size_bytes = 0;
  uint64_t fingerprint = 0;  // Span::fingerprint, or another hash from a plant of release 0.1

  Landmark last() const { return {range.last, last_hash}; }
  auto operator<=>(const SpanId&) const = default;
};

}  // namespace weir
