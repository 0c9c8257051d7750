// Finds the few rows that need attention, without a branch for each of the others.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "span/model.h"

namespace weir::codec {

// Unlike && and ||, these never become a branch.
inline bool both(bool a, bool b) {
  return (static_cast<uint8_t>(a) & static_cast<uint8_t>(b)) != 0;
}
inline bool either(bool a, bool b) {
  return (static_cast<uint8_t>(a) | static_cast<uint8_t>(b)) != 0;
}

// Calls `visit(i)`, in order, for each i in [begin, end) for which `test(i)` holds. The tests run
// up to 64 rows ahead, in vectors if the caller is WEIR_VECTORIZED, so they must be simple.
template <class Test, class Visit>
void for_each_where(size_t begin, size_t end, const Test& test, const Visit& visit) {
  constexpr size_t kRows = 64;
  for (; begin < end; begin += kRows) {
    std::array<uint8_t, kRows> passed{};
    if (end - begin >= kRows) {
      for (size_t i = 0; i < kRows; ++i) passed[i] = test(begin + i);
    } else {
      for (size_t i = 0; i < end - begin; ++i) passed[i] = test(begin + i);
    }
    uint64_t mask = 0;
    for (size_t i = 0; i < kRows; i += 8) {
      uint64_t word = 0;
      std::memcpy(&word, &passed[i], sizeof word);
      // The product gathers the lowest bit of each byte in its highest byte.
      mask |= word * 0x0102040810204080 >> 56 << i;
    }
    for (; mask != 0; mask &= mask - 1) visit(begin + std::countr_zero(mask));
  }
}

template <class Visit>
void for_each_of_type(std::span<const ValueType> types, ValueType type, const Visit& visit) {
  for_each_where(0, types.size(), [=](size_t i) { return types[i] == type; }, visit);
}

}  // namespace weir::codec
