#pragma once

#include <cstring>
#include <span>

namespace weir {

// Bit for bit. There is at least one.
template <class T>
bool all_equal(std::span<const T> items) {
  return std::memcmp(items.data(), items.data() + 1, items.size_bytes() - sizeof(T)) == 0;
}

}  // namespace weir
