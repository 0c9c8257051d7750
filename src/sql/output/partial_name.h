#pragma once

#include <string>

#include "base/bytes.h"
#include "base/hash.h"

namespace weir {

// Where an answer is written until it is whole. Exports to one file may overlap, so each has its
// own.
inline std::string partial_name(const std::string& path) {
  return path + "." + to_hex(secure_random(4)) + ".partial";
}

}  // namespace weir
