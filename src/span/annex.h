// The **annex** of a thinned span: bytes that stand in for rows that retention has taken out. They
// travel with the span, and its checksums cover them. What they mean is up to the store.
#pragma once

#include "span/layout.h"

namespace weir {

// These two read nothing.
bool has_annex(const Span& span);
uint64_t annex_bytes(const Span& span);

struct OpenAnnex {
  AnnexNote note;
  Extent extent;
  std::shared_ptr<const File>
      file;  // of those bytes. It checks nothing, and `span` must outlive it
};

// Of a span that has one.
Result<OpenAnnex> open_annex(const Span& span);

// An annex may be nearly as large as its span was, so it is handled in parts of this size.
inline constexpr uint64_t kAnnexPartBytes = 1 << 20;
Result<uint64_t> checksum_of_annex(const File& file);

}  // namespace weir
