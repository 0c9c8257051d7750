#pragma once

#include <algorithm>
#include <vector>

namespace weir {

// The first index from `from` on whose value is not below `bound`. Quick when it is near.
template <class T>
size_t gallop(const std::vector<T>& sorted, size_t from, size_t end, T bound) {
  size_t step = 1;
  for (; from + step <= end && sorted[from + step - 1] < bound; step *= 2) from += step;
  const auto first = sorted.begin();
  return std::lower_bound(first + from, first + std::min(end, from + step - 1), bound) - first;
}

}  // namespace weir
