// Whether a span that another node made holds exactly what this node would have put in it. Checking
// costs about a third of making, and takes nothing on trust: every row is decoded.
//
// The errors are `invalid` for a span of another range or history, `corrupt` for one that is not
// sound in itself, and `refused` for a sound one with other contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "span/encode.h"

namespace weir {

// In place of `encode_span(contents, rows)`, for one tick.
Status check_encoding(const Span& copy, const SpanContents& contents, const Rows& rows);

// In place of merging `parts` into a file, and reads no row of theirs. `knows` says whether a name
// is right. `newly_expired` is the checksum of the rows that the parts have and the copy lacks.
Status check_seal(const Span& copy, std::span<const SpanPtr> parts,
                  absl::FunctionRef<bool(const NamedSeries&)> knows, uint64_t newly_expired = 0);

}  // namespace weir
