// Strings of bits, lowest first, written and read a word at a time.
#pragma once

#include <cstdint>
#include <cstring>

namespace weir::codec {

// The most bits that one load gives, or one store takes, at any offset within its first byte.
inline constexpr unsigned kWordBitsMax = 56;

inline uint64_t low_bits(uint64_t number, unsigned count) {
  return number & ((uint64_t{1} << count) - 1);
}

// Reads eight bytes.
inline uint64_t word_at(const char* bytes, size_t bit_offset) {
  uint64_t word = 0;
  std::memcpy(&word, bytes + bit_offset / 8, sizeof word);
  return word >> bit_offset % 8;
}

// Needs eight bytes of room beyond what it is given to write.
class BitSink {
 public:
  explicit BitSink(char* out) : next_(out) {}

  // At most kWordBitsMax.
  void put_word(uint64_t bits, uint64_t count) {
    pending_ |= bits << pending_count_;
    pending_count_ += count;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += pending_count_ / 8;
    pending_ >>= pending_count_ & ~7U;
    pending_count_ %= 8;
  }
  void put(uint64_t bits, uint64_t count) {
    if (count > kWordBitsMax) [[unlikely]] {
      put_word(low_bits(bits, 32), 32);
      bits >>= 32;
      count -= 32;
    }
    put_word(bits, count);
  }
  // Fills the last byte with zeros, and returns the end.
  char* finish() {
    put_word(0, 7);
    return next_;
  }

 private:
  char* next_;
  uint64_t pending_ = 0;
  uint64_t pending_count_ = 0;  // below 8
};

}  // namespace weir::codec
