// Whether a span that another node made holds exactly what this node would have put in it.
//
// That takes two steps. The maker decodes every row of what it made, which shows that the rows have
// the checksum in the header. A node that copies the span decodes them again, and compares that
// checksum with its own rows'. So bad memory on either node is found, and so is a processor that
// makes opposite mistakes when it encodes and decodes. The span is then *proofread*: a further copy
// need only be shown to have the same bytes, and the checksum of that node's own rows.
//
// The errors are `invalid` for a span of another range or history, `corrupt` for one that is not
// sound in itself, and `refused` for a sound one with other contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "span/encode.h"

namespace weir {

// Each series and time that has several rows in one tick.
using Rewrites = std::vector<std::pair<SeriesId, int64_t>>;

// The maker's step for a live span: as `verify`, and returns what the other step needs.
Result<Rewrites> proofread(const Span& span);

// In place of `encode_span(contents, rows)`, for one tick. Wrong `rewrites` can only fail it.
Status check_encoding(const Span& copy, const Rewrites& rewrites, const SpanContents& contents,
                      const Rows& rows);

// The maker's step for a file that it has merged from `parts`. `knows` says whether a name is
// right. `newly_expired` is the checksum of the rows that the parts have and the file lacks.
Status check_seal(const Span& copy, std::span<const SpanPtr> parts,
                  absl::FunctionRef<bool(const NamedSeries&)> knows, uint64_t newly_expired = 0);

// In place of merging `parts` into a file. It leaves out the names.
Status check_copied_seal(const Span& copy, std::span<const SpanPtr> parts,
                         bool is_proofread = false);

// `refused` unless `knows` each of the span's names.
Status check_names(const Span& copy, absl::FunctionRef<bool(const NamedSeries&)> knows);

}  // namespace weir
