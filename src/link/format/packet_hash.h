// The hash by which a signed manifest vouches for a packet (docs/internals/formats/diode-file.md).
// The packet is cut into parts, and the hash is the SHA-256 of their SHA-256s. A processor works
// on 16 parts side by side, up to three times as fast as on the whole (journal/byte-cost.md).
#pragma once

#include "base/hash.h"

namespace weir {

Digest packet_hash(std::string_view bytes);

}  // namespace weir
