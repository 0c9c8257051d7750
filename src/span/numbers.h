// The codec's lowest layer: streams of unsigned numbers. Each number is split into a one-byte
// token that gives its size, which is compressed, and its low bits, which are noise and are
// stored as they are.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/members.h"
#include "base/status.h"

namespace weir::codec {

// No stream holds more numbers than its block has rows.
inline constexpr size_t kBlockRowsMax = 8192;

// A number below this is its own token. A larger one's token gives its width and second bit.
inline constexpr unsigned kDirectTokens = 16;

inline unsigned width_of(uint64_t number) { return std::bit_width(number); }

// The same as `width_of` for a number that is not zero, in operations that vectors have: a double
// that holds the number has its width in the exponent.
inline uint64_t vector_width_of(uint64_t number) {
  const uint64_t dropped = number >> 52 != 0 ? 12 : 0;
  const double value = std::bit_cast<double>(number >> dropped | std::bit_cast<uint64_t>(0x1p52));
  return (std::bit_cast<uint64_t>(value - 0x1p52) >> 52) - 1022 + dropped;
}

uint64_t all_bits_of(std::span<const uint64_t> numbers);

// Room for a number for each row of a block. It is written before it is read, so never zeroed.
class Scratch {
 public:
  Scratch() {}  // NOLINT(*-member-init, *-use-equals-default)

  uint64_t& operator[](size_t index) { return numbers_[index]; }
  std::span<uint64_t> first(size_t count) { return {numbers_.data(), count}; }

 private:
  std::array<uint64_t, kBlockRowsMax> numbers_;
};

// The distance from one number to another modulo 2^64, small whichever is larger; and back.
inline uint64_t difference(uint64_t from, uint64_t to) {
  return zigzag(static_cast<int64_t>(to - from));
}
inline uint64_t add_difference(uint64_t from, uint64_t difference) {
  return from + static_cast<uint64_t>(unzigzag(difference));
}

// Only collects numbers until `flush`, which splits them many at a time.
class NumberWriter {
 public:
  NumberWriter();

  void put(uint64_t number) {
    WEIR_CHECK(count_ < kBlockRowsMax);
    held_->shifts[count_] = 0;
    held_->numbers[count_++] = number;
  }
  // The token describes `number >> shift`, so that runs of different sizes can share one code.
  void put_all(std::span<const uint64_t> numbers, unsigned shift);

  bool empty() const { return count_ == 0; }
  // Leaves the writer empty.
  void flush(ByteWriter& out);

 private:
  struct Held {
    std::array<uint8_t, kBlockRowsMax> shifts;
    std::array<uint64_t, kBlockRowsMax> numbers;
  };

  std::unique_ptr<Held> held_;  // not zeroed, so that pages which no number reaches cost nothing
  size_t count_ = 0;
};

// Safe on any bytes: past the end it gives zeros, and `finished()` is then false.
class NumberReader {
 public:
  void load(ByteReader& in);
  void clear();

  uint64_t get() {
    if (next_ >= count_) {
      fail();
      return 0;
    }
    const uint8_t token = tokens_[next_++];
    return token < kDirectTokens ? token : get_wide(token);
  }
  void get_all(std::span<uint64_t> numbers, unsigned shift);
  void skip(size_t count, unsigned shift);

  size_t size() const { return count_; }
  void fail() { next_ = count_ + 1; }
  bool finished() const { return next_ == count_ && (bit_offset_ + 7) / 8 == bit_byte_count_; }
  bool overrun() const { return next_ > count_ || bit_offset_ > 8 * bit_byte_count_; }

 private:
  uint64_t get_wide(uint8_t token);

  std::vector<uint8_t> tokens_;
  std::vector<char> bit_bytes_;  // long enough for the widest reading of every token
  size_t count_ = 0;
  size_t next_ = 0;
  size_t bit_byte_count_ = 0;
  size_t bit_offset_ = 0;
};

// A column is a group of streams: a struct of them, or of further groups, in the stored order.
template <class Group, class Visit>
void for_each_stream(Group& group, const Visit& visit) {
  if constexpr (std::is_aggregate_v<Group>) {
    with_members(group, [&](auto&... member) { (for_each_stream(member, visit), ...); });
  } else {
    visit(group);
  }
}

// A bit mask of the streams that hold anything, then those streams.
template <class Group>
void flush_streams(Group& group, ByteWriter& out) {
  uint64_t mask = 0;
  unsigned index = 0;
  for_each_stream(group, [&](NumberWriter& stream) {
    mask |= static_cast<uint64_t>(!stream.empty()) << index++;
  });
  out.varint(mask);
  for_each_stream(group, [&](NumberWriter& stream) {
    if (!stream.empty()) stream.flush(out);
  });
}

template <class Group>
void load_streams(Group& group, ByteReader& in) {
  uint64_t mask = in.varint();
  for_each_stream(group, [&](NumberReader& stream) {
    stream.clear();
    if (mask % 2 == 1) stream.load(in);
    mask /= 2;
  });
}

// Whether every stream was read exactly to its end; or, by a reader that stopped early, not past
// it.
template <class Group>
bool streams_finished(Group& group, bool stopped_early = false) {
  bool finished = true;
  for_each_stream(group, [&](const NumberReader& stream) {
    finished &= stopped_early ? !stream.overrun() : stream.finished();
  });
  return finished;
}

}  // namespace weir::codec
