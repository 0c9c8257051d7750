#include "query/names/tag_signatures.h"

#include <bit>

#include "base/hash.h"

namespace weir {
namespace {

constexpr size_t kWordBits = 64;

std::array<size_t, 4> slices_of(std::string_view name, std::string_view value) {
  const uint64_t hash = checksum(value, std::hash<std::string_view>()(name));
  return {hash % 128, (hash >> 7) % 128, (hash >> 14) % 128, (hash >> 21) % 128};
}

}  // namespace

void TagSignatures::add_series() {
  if (size_++ % kWordBits != 0) return;
  for (Bitmap& slice : slices_) slice.push_back(0);
}

void TagSignatures::add_tag(std::string_view name, std::string_view value) {
  for (const size_t slice : slices_of(name, value)) {
    slices_[slice].back() |= uint64_t{1} << (size_ - 1) % kWordBits;
  }
}

std::optional<std::vector<SeriesId>> TagSignatures::find(
    const std::vector<NameMatch::KeyPart>& parts, size_t count_max) const {
  const size_t words = slices_.front().size();
  Bitmap passing(words, ~uint64_t{0});
  for (const NameMatch::KeyPart& part : parts) {
    Bitmap still_passing(words);
    for (const std::string& value : part.values) {
      const auto [a, b, c, d] = slices_of(part.tag, value);
      for (size_t word = 0; word < words; ++word) {
        still_passing[word] |= passing[word] & slices_[a][word] & slices_[b][word] &
                               slices_[c][word] & slices_[d][word];
      }
    }
    passing = std::move(still_passing);
  }
  std::vector<SeriesId> series;
  for (size_t word = 0; word < words; ++word) {
    for (uint64_t bits = passing[word]; bits != 0; bits &= bits - 1) {
      const SeriesId id = word * kWordBits + std::countr_zero(bits);
      if (id >= size_) break;
      if (series.size() == count_max) return {};
      series.push_back(id);
    }
  }
  return series;
}

}  // namespace weir
