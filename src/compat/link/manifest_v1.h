// Version 1 of the diode file, which release 0.1 wrote in its exports.
#pragma once

#include "link/format/manifest.h"
#include "span/span.h"

namespace weir {

Result<Manifest> decode_manifest_v1(std::string_view bytes);

// That version has a checksum of the whole span in the place of its fingerprint.
bool has_id_of_version_1(const Span& span, const SpanId& id);

}  // namespace weir
