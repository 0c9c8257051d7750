// A tagged record that is a file of its own (docs/internals/formats/wire.md).
#pragma once

#include "base/framing.h"
#include "base/tagged.h"

namespace weir {

template <class T, class Version>
std::string wrap_record(const Framing<Version>& framing, const T& record) {
  return framing.wrap(tagged::encode(record));
}

// For a file that a release has written packed: that is the version before `framing`'s.
template <class T, class Version>
Result<T> unwrap_record(const Framing<Version>& framing, std::string_view bytes,
                        std::string_view name) {
  const Result<std::string_view> body = framing.unwrap(bytes, name);
  if (body.ok()) return tagged::decode<T>(*body);
  const Framing<Version> packed{framing.magic, static_cast<Version>(framing.version - 1)};
  WEIR_ASSIGN(const std::string_view packed_body, packed.unwrap(bytes, name));
  return wire::decode<T>(packed_body);
}

}  // namespace weir
