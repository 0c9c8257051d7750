// Makes a span from rows in memory.
#pragma once

#include "span/span.h"

namespace weir {

// A longer string value cannot be stored.
inline constexpr size_t kTextBytesMax = 1 << 20;

struct SpanContents {
  SpanHeader header;  // the fields up to `series_after`
  SpanNotes notes;
  std::vector<Boundary> inner_boundaries;  // none in a span of one tick
  std::vector<NamedSeries> names;          // sorted by id; see Span::names
};

// `rows` are in write order, and need no sorting. Each position is that of an inner boundary or of
// `last`; an empty position column means `last` throughout. Equal input gives equal bytes.
// Fails with `invalid` if rows and contents disagree.
Result<SpanPtr> encode_span(const SpanContents& contents, const Rows& rows);

}  // namespace weir
