// A Bloom filter of each series' measurement and tags, to find the few series that may have some.
//
// It is stored by bit: slice 7 says which series have bit 7 set. A search for one tag reads 4 of
// the 128 slices, so half a byte for each series. Lists by value would take thrice the memory.
#pragma once

#include <array>
#include <vector>

#include "query/protocol.h"

namespace weir {

class TagSignatures {
 public:
  SeriesId size() const { return size_; }
  void add_series();
  // To the last series. A measurement goes by the empty name, which no tag has.
  void add_tag(std::string_view name, std::string_view value);

  // In order, every series that has all the parts, and a few others. Nothing if over `count_max`.
  std::optional<std::vector<SeriesId>> find(const std::vector<NameMatch::KeyPart>& parts,
                                            size_t count_max) const;

 private:
  using Bitmap = std::vector<uint64_t>;  // a bit for each series

  std::array<Bitmap, 128> slices_;
  SeriesId size_ = 0;
};

}  // namespace weir
