#include "span/repeats.h"

#include <algorithm>
#include <array>

#include "base/copy.h"

namespace weir::codec {
namespace {

// A copy takes about three bytes. The encoder looks for one by the word that begins it.
constexpr size_t kCopyBytesMin = sizeof(uint64_t);

constexpr uint64_t kSpreader = 0x9e3779b97f4a7c15;  // a product with it is a word's hash

uint64_t word_at(std::string_view bytes, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof word);
  return word;
}

// How many bytes from `offset` on equal those that lie `distance` before them.
size_t copy_length(std::string_view bytes, size_t offset, size_t distance) {
  size_t end = offset;
  for (; end + sizeof(uint64_t) <= bytes.size(); end += sizeof(uint64_t)) {
    const uint64_t unequal = word_at(bytes, end) ^ word_at(bytes, end - distance);
    if (unequal != 0) return end - offset + std::countr_zero(unequal) / 8;
  }
  while (end < bytes.size() && bytes[end] == bytes[end - distance]) ++end;
  return end - offset;
}

// Remembers the last few places of each word, so that a copy can span a whole period of the bytes.
class Places {
 public:
  struct Copy {
    size_t length = 0;
    size_t distance = 0;
  };

  Copy longest_copy(std::string_view bytes, size_t offset) {
    uint64_t& places = places_[word_at(bytes, offset) * kSpreader >> 57];
    Copy best;
    for (uint64_t rest = places; rest != 0; rest >>= 16) {
      const size_t distance = offset + 1 - rest % (1 << 16);
      const size_t length = copy_length(bytes, offset, distance);
      if (length > best.length) best = {length, distance};
    }
    places = places << 16 | (offset + 1) % (1 << 16);
    return best;
  }

 private:
  std::array<uint64_t, 128> places_{};  // four offsets each, plus one
};

}  // namespace

bool encode_repeats(std::string_view bytes, size_t size_max, std::string& out) {
  out.clear();
  ByteWriter writer(out);
  Places places;
  size_t stored = 0;
  for (size_t offset = 0; offset + kCopyBytesMin <= bytes.size();) {
    const Places::Copy copy = places.longest_copy(bytes, offset);
    if (copy.length < kCopyBytesMin) {
      ++offset;
    } else {
      writer.sized(bytes.substr(stored, offset - stored));
      writer.varint(copy.length);
      writer.varint(copy.distance);
      stored = offset += copy.length;
    }
    // The first quarter may take half of the room, since it has nothing to copy from.
    const size_t size = out.size() + offset - stored;
    if (size > (4 * offset < bytes.size() ? size_max / 2 : size_max)) return false;
  }
  if (stored < bytes.size()) writer.sized(bytes.substr(stored));
  return out.size() <= size_max;
}

// Notes every n-th word, and looks up every (n - 1)-th. Whatever a match's distance, the two meet
// once in each n * (n - 1) of its bytes.
bool has_long_matches(std::string_view bytes) {
  const size_t stride = bytes.size() < 1024 ? 4 : 8;
  std::array<uint16_t, 1024> noted{};  // by a word's hash: its offset
  const auto slot = [&](size_t offset) -> uint16_t& {
    return noted[word_at(bytes, offset) * kSpreader >> 54];
  };
  size_t matched = 0;
  for (size_t round = 0, period = stride * (stride - 1); round + period + 8 <= bytes.size();
       round += period) {
    for (size_t offset = round; round > 0 && offset < round + period; offset += stride - 1) {
      matched += word_at(bytes, slot(offset)) == word_at(bytes, offset) ? period : 0;
    }
    for (size_t offset = round; offset < round + period; offset += stride) slot(offset) = offset;
  }
  return matched > bytes.size() / 32;
}

void decode_repeats(ByteReader& in, std::span<char> out) {
  size_t done = 0;
  while (done < out.size()) {
    const std::string_view literals = in.sized();
    if (literals.size() > out.size() - done) return in.fail();
    copy_to(literals, &out[done]);
    done += literals.size();
    if (done == out.size()) return;
    const uint64_t length = in.varint();
    const uint64_t distance = in.varint();
    if (length > out.size() - done || distance == 0 || distance > done) return in.fail();
    // Each round doubles what there is to copy from.
    const size_t from = done - distance;
    for (const size_t end = done + length; done < end;) {
      const size_t count = std::min(end - done, done - from);
      std::memcpy(&out[done], &out[from], count);
      done += count;
    }
  }
}

}  // namespace weir::codec
