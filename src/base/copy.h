// Copying an array of plain values. GCC 12's std::ranges::copy takes one element at a time if the
// source is const, which for bytes is over ten times slower than std::copy.
#pragma once

#include <algorithm>

namespace weir {

// Returns the end of what it has written.
template <class Source, class Out>
Out copy_to(const Source& source, Out out) {
  return std::copy(source.begin(), source.end(), out);
}

}  // namespace weir
