// How a missing range gets back to the plant with no byte crossing: a person reads out a few groups
// of decimal digits (docs/operate/link.md). The check digits also cover the source and the lineage,
// so a code works only at the plant that it is meant for.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "store/common/range.h"

namespace weir {

// Such as "7412-0883-5512-0317". The range that it names may be a little wider than `missing`.
// `lineage` is that of the plant's manifests.
std::string resend_code(std::string_view source, uint64_t lineage, Range missing);

// Ignores spaces and dashes. `invalid` for a mistyped code, or one meant for another chain.
Result<Range> parse_resend_code(std::string_view source, uint64_t lineage, std::string_view code);

}  // namespace weir
