// For tests and simulations: a key that anyone can make again from its name.
#pragma once

#include "base/hash.h"
#include "link/format/keys.h"

namespace weir {

inline SigningKey test_key(std::string_view name) { return SigningKey(sha256(name)); }

}  // namespace weir
