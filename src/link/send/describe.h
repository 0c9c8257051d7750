// What a plant's store has to say in manifests, and to a resend code.
#pragma once

#include "link/format/manifest.h"
#include "store/store.h"

namespace weir {

// A manifest with the lineage, epochs, head, landmarks and oldest position of `store`.
Manifest describe(const Store& store);
// The same for a file of which the link carries `file_bytes` each tick. It lists fewer epochs if
// they would take much of that.
Manifest describe(const Store& store, double file_bytes, Duration window);

// The part of the range in `code` that `store` has. `invalid` for a mistyped code or another
// chain's, `not_found` if nothing is left of the range.
Result<Range> range_asked(const Store& store, std::string_view code);

}  // namespace weir
