// The frame around a small record that is a file of its own (docs/internals/formats/wire.md).
#pragma once

#include <concepts>

#include "base/bytes.h"
#include "base/hash.h"

namespace weir {

// A magic, a version as wide as `Version`, a checksum of the body seeded with the version, the
// body.
template <std::unsigned_integral Version>
struct Framing {
  std::string_view magic;
  Version version;

  std::string wrap(std::string_view body) const {
    std::string bytes(magic);
    ByteWriter out(bytes);
    out.fixed(version);
    out.fixed(checksum(body, version));
    out.raw(body);
    return bytes;
  }

  // The body, which points into `bytes`. Damage is `corrupt`, even in the version; only a sound
  // file of another version is `too_new`. Errors call the file `name`.
  Result<std::string_view> unwrap(std::string_view bytes, std::string_view name) const {
    ByteReader in(bytes);
    const bool marked = in.raw(magic.size()) == magic;
    const auto found = in.fixed<Version>();
    const auto sum = in.fixed<uint64_t>();
    if (!in.ok() || !marked || sum != checksum(in.rest(), found)) {
      return corrupt("{} is damaged", name);
    }
    if (found != version) return too_new("{} has format version {}", name, found);
    return in.rest();
  }
};

}  // namespace weir
