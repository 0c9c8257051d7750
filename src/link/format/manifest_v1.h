// The manifest of version 1, which plants of release 0.1 send. Plants upgrade long after the
// office.
#pragma once

#include "link/format/manifest.h"

namespace weir {

Result<Manifest> decode_manifest_v1(std::string_view bytes);

}  // namespace weir
