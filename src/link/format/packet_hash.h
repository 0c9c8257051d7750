// The hash by which a signed manifest vouches for a packet, and a proof for a span
// (docs/internals/formats/diode-file.md). The packet is cut into parts, and the hash is the SHA-256
// of their SHA-256s. A processor works on 16 parts side by side, up to three times as fast as on
// the whole (journal/byte-cost.md).
#pragma once

#include "base/file_system.h"
#include "base/hash.h"

namespace weir {

Digest packet_hash(std::string_view bytes);
// Of the file's first `size` bytes, in bounded memory.
Result<Digest> packet_hash(const File& file, uint64_t size);

}  // namespace weir
