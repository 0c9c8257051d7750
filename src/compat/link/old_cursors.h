// The sender's notes of releases up to 0.3.0 (docs/internals/formats/diode-file.md).
#pragma once

#include "link/send/cursors.h"

namespace weir {

// `version` is 1, 2 or 3, and `bytes` are what follows it.
Result<Cursors> decode_packed_cursors(int version, std::string_view bytes);

}  // namespace weir
