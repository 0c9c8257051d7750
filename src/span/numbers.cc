#include "span/numbers.h"

#include <utility>

#include "base/all_equal.h"
#include "base/copy.h"
#include "base/vectorized.h"
#include "span/bits.h"
#include "span/compress.h"
#include "span/huffman.h"
#include "span/repeats.h"

namespace weir::codec {
namespace {

// Room for 64 bits a number, and for a whole word to be loaded or stored at the end.
constexpr size_t bit_bytes_for(size_t count) { return 8 * count + 16; }

// A code's table outweighs what it could save on fewer.
constexpr size_t kCompressedTokensMin = 32;

// A stream's heading is its count of numbers times 8, plus how its tokens are stored, plus
// kHasBits.
constexpr uint64_t kOneToken = 0;
constexpr uint64_t kPlainTokens = 1;
constexpr uint64_t kTokenFrame = 2;
constexpr uint64_t kRepeatedTokens = 3;
constexpr uint64_t kHasBits = 4;

// Up to this size zstd is seldom much smaller. In a long stream its Huffman table soon pays.
size_t repeats_size_max(size_t count) { return 24 + (count <= 2048 ? count / 10 : 0); }

// Hundreds of wide numbers are measurements, whose tokens do not repeat.
bool may_repeat(size_t count, size_t bit_bytes) {
  return count >= kCompressedTokensMin && (count < 512 || bit_bytes < count / 2);
}

std::string_view compress(std::string_view tokens) {
  const std::string_view coded = encode_huffman(tokens);
  if (!has_long_matches(tokens)) return coded;
  const std::string_view frame = compress_frame(tokens, Content::tokens);
  return frame.size() < coded.size() ? frame : coded;
}

void write_tokens(std::string_view tokens, size_t bit_bytes, ByteWriter& out) {
  const uint64_t heading = 8 * tokens.size() + (bit_bytes > 0 ? kHasBits : 0);
  if (all_equal<char>(tokens)) {
    out.varint(heading + kOneToken);
    out.fixed(tokens[0]);
    return;
  }
  thread_local std::string repeats;
  if (may_repeat(tokens.size(), bit_bytes) &&
      encode_repeats(tokens, repeats_size_max(tokens.size()), repeats)) {
    out.varint(heading + kRepeatedTokens);
    out.raw(repeats);
    return;
  }
  const std::string_view frame = tokens.size() < kCompressedTokensMin ? tokens : compress(tokens);
  if (frame.size() + 1 < tokens.size()) {
    out.varint(heading + kTokenFrame);
    out.sized(frame);
  } else {
    out.varint(heading + kPlainTokens);
    out.raw(tokens);
  }
}

void read_tokens(ByteReader& in, uint64_t form, std::span<char> tokens) {
  if (form == kOneToken) {
    std::ranges::fill(tokens, in.fixed<char>());
  } else if (form == kPlainTokens) {
    copy_to(in.raw(tokens.size()), tokens.begin());
  } else if (form == kRepeatedTokens) {
    decode_repeats(in, tokens);
  } else {
    const std::string_view frame = in.sized();
    if (!(is_huffman(frame) ? decode_huffman(frame, tokens) : expand_frame(frame, tokens)))
      in.fail();
  }
}

constexpr uint8_t extra_bits(uint8_t token) { return token >= kDirectTokens ? token / 2 - 5 : 0; }

// What a token says: how many bits are stored, and the number if those are all zero.
struct TokenTables {
  std::array<uint8_t, 256> extra{};
  std::array<uint64_t, 256> least{};

  constexpr TokenTables() {
    for (unsigned token = 0; token < extra.size(); ++token) {
      extra[token] = extra_bits(token);
      least[token] = uint64_t{token < kDirectTokens ? token : 2 + token % 2} << extra[token] % 64;
    }
  }
};
constexpr TokenTables kTables;

// ---- Writing ----

// Numbers are split this many at a time, so that no vector is partly filled.
constexpr size_t kBatch = 64;
static_assert(kBlockRowsMax % kBatch == 0);

template <size_t Size>
struct BitStrings {
  std::array<uint64_t, Size> bits;
  std::array<uint64_t, Size> counts;
};

// Writes the first `used`. Neighbours are joined for as long as they fit in a word, since vectors
// can do that and the writing is serial.
template <size_t Size>
void put_joined(const BitStrings<Size>& strings, size_t used, uint64_t count_max, BitSink& sink) {
  if constexpr (Size > kBatch / 8) {
    if (2 * count_max <= kWordBitsMax) {
      BitStrings<Size / 2> pairs;  // NOLINT(*-member-init): filled at once
      for (size_t i = 0; i < Size / 2; ++i) {
        pairs.bits[i] = strings.bits[2 * i] | strings.bits[2 * i + 1] << strings.counts[2 * i];
        pairs.counts[i] = strings.counts[2 * i] + strings.counts[2 * i + 1];
      }
      return put_joined(pairs, (used + 1) / 2, 2 * count_max, sink);
    }
  }
  for (size_t i = 0; i < used; ++i) sink.put(strings.bits[i], strings.counts[i]);
}

// Both inputs are padded with zeros to whole batches. Returns the end of the bits.
WEIR_VECTORIZED char* split_all(const uint64_t* __restrict numbers,
                                const uint8_t* __restrict shifts, size_t size,
                                char* __restrict tokens, char* __restrict bit_bytes) {
  BitSink sink(bit_bytes);
  for (size_t begin = 0; begin < size; begin += kBatch) {
    uint64_t any_bits = 0;
    uint8_t any_shift = 0;
    for (size_t i = 0; i < kBatch; ++i) any_bits |= numbers[begin + i];
    for (size_t i = 0; i < kBatch; ++i) any_shift |= shifts[begin + i];
    if (any_shift == 0 && any_bits < kDirectTokens) {
      for (size_t i = 0; i < kBatch; ++i) tokens[begin + i] = static_cast<char>(numbers[begin + i]);
      continue;
    }
    BitStrings<kBatch> strings;  // NOLINT(*-member-init): filled at once
    for (size_t i = 0; i < kBatch; ++i) strings.counts[i] = shifts[begin + i];
    std::array<uint64_t, kBatch> wide_tokens;  // NOLINT(*-member-init): filled at once
    int64_t count_max = 0;
    for (size_t i = 0; i < kBatch; ++i) {
      const uint64_t number = numbers[begin + i];
      const uint64_t high = number >> strings.counts[i];
      const uint64_t extra = high < kDirectTokens ? 0 : vector_width_of(high) - 2;
      const uint64_t count = strings.counts[i] += extra;
      wide_tokens[i] = (number >> count) + (high < kDirectTokens ? 0 : 2 * extra + 8);
      strings.bits[i] = number - (number >> count << count);
      count_max = std::max(count_max, static_cast<int64_t>(count));
    }
    for (size_t i = 0; i < kBatch; ++i) tokens[begin + i] = static_cast<char>(wide_tokens[i]);
    put_joined(strings, std::min(kBatch, size - begin), count_max, sink);
  }
  return sink.finish();
}

// ---- Reading ----

// For a number of any width.
uint64_t join(uint8_t token, unsigned shift, const char* bytes, size_t& bit_offset) {
  unsigned count = kTables.extra[token] + shift;
  uint64_t bits = word_at(bytes, bit_offset);
  if (count > kWordBitsMax) {
    const uint64_t ninth = static_cast<uint8_t>(bytes[bit_offset / 8 + 8]);
    bits |= ninth << 56 << (8 - bit_offset % 8);
    count %= 64;
  }
  bit_offset += count;
  return kTables.least[token] << shift | low_bits(bits, count);
}

// Joins whole groups of numbers whose bits fit in one word, and returns how many numbers.
template <size_t Group>
size_t join_groups(std::span<const uint8_t> tokens, unsigned shift, const char* bytes,
                   size_t& bit_offset, uint64_t* numbers) {
  const size_t end = tokens.size() / Group * Group;
#pragma GCC unroll 2
  for (size_t begin = 0; begin < end; begin += Group) {
    uint64_t word = word_at(bytes, bit_offset);
    for (size_t i = 0; i < Group; ++i) {
      const uint8_t token = tokens[begin + i];
      const unsigned count = kTables.extra[token] + shift;
      numbers[begin + i] = kTables.least[token] << shift | low_bits(word, count);
      word >>= count;
      bit_offset += count;
    }
  }
  return end;
}

// Returns the offset after the last number's bits.
WEIR_VECTORIZED size_t join_all(std::span<const uint8_t> tokens, unsigned shift, const char* bytes,
                                size_t bit_offset, uint64_t* __restrict numbers) {
  uint8_t highest = 0;
  for (const uint8_t token : tokens) highest = std::max(highest, token);
  const unsigned count_max = extra_bits(highest) + shift;
  size_t done = 0;
  if (count_max == 0) {
    for (; done < tokens.size(); ++done) numbers[done] = tokens[done];
  } else if (4 * count_max <= kWordBitsMax) {
    done = join_groups<4>(tokens, shift, bytes, bit_offset, numbers);
  } else if (2 * count_max <= kWordBitsMax) {
    done = join_groups<2>(tokens, shift, bytes, bit_offset, numbers);
  } else if (count_max <= kWordBitsMax) {
    done = join_groups<1>(tokens, shift, bytes, bit_offset, numbers);
  }
  for (; done < tokens.size(); ++done) numbers[done] = join(tokens[done], shift, bytes, bit_offset);
  return bit_offset;
}

WEIR_VECTORIZED uint32_t count_bits(std::span<const uint8_t> tokens, unsigned shift) {
  uint32_t count = 0;
  for (const uint8_t token : tokens) count += static_cast<uint8_t>(extra_bits(token) + shift) % 64;
  return count;
}

}  // namespace

WEIR_VECTORIZED uint64_t all_bits_of(std::span<const uint64_t> numbers) {
  uint64_t bits = 0;
  for (const uint64_t number : numbers) bits |= number;
  return bits;
}

NumberWriter::NumberWriter() : held_(std::make_unique_for_overwrite<Held>()) {}

void NumberWriter::put_all(std::span<const uint64_t> numbers, unsigned shift) {
  WEIR_CHECK(count_ + numbers.size() <= kBlockRowsMax);
  copy_to(numbers, held_->numbers.begin() + count_);
  std::fill_n(held_->shifts.begin() + count_, numbers.size(), static_cast<uint8_t>(shift));
  count_ += numbers.size();
}

void NumberWriter::flush(ByteWriter& out) {
  const size_t padding = (kBatch - count_ % kBatch) % kBatch;
  std::fill_n(held_->numbers.begin() + count_, padding, 0);
  std::fill_n(held_->shifts.begin() + count_, padding, uint8_t{0});
  // NOLINTBEGIN(*-member-init): written before they are read
  std::array<char, kBlockRowsMax> tokens;
  std::array<char, bit_bytes_for(kBlockRowsMax)> bit_bytes;
  // NOLINTEND(*-member-init)
  const std::string_view bits(bit_bytes.data(),
                              split_all(held_->numbers.data(), held_->shifts.data(), count_,
                                        tokens.data(), bit_bytes.data()));
  write_tokens({tokens.data(), std::exchange(count_, 0)}, bits.size(), out);
  if (!bits.empty()) out.sized(bits);
}

void NumberReader::clear() { count_ = next_ = bit_byte_count_ = bit_offset_ = 0; }

void NumberReader::load(ByteReader& in) {
  const uint64_t heading = in.varint();
  const uint64_t count = heading / 8;
  if (count == 0 || count > kBlockRowsMax) {
    in.fail();
    return;
  }
  if (tokens_.size() < count) {
    tokens_.resize(count);
    bit_bytes_.resize(bit_bytes_for(count));
  }
  read_tokens(in, heading % kHasBits, {reinterpret_cast<char*>(tokens_.data()), count});
  const std::string_view bits = (heading & kHasBits) != 0 ? in.sized() : std::string_view();
  if (bits.size() > 8 * count || !in.ok()) {
    in.fail();
    return;
  }
  copy_to(bits, bit_bytes_.begin());
  count_ = count;
  bit_byte_count_ = bits.size();
}

uint64_t NumberReader::get_wide(uint8_t token) {
  return join(token, 0, bit_bytes_.data(), bit_offset_);
}

void NumberReader::get_all(std::span<uint64_t> numbers, unsigned shift) {
  if (next_ + numbers.size() > count_) {
    std::ranges::fill(numbers, 0);
    fail();
    return;
  }
  const auto tokens = std::span(tokens_).subspan(next_, numbers.size());
  next_ += numbers.size();
  bit_offset_ = join_all(tokens, shift, bit_bytes_.data(), bit_offset_, numbers.data());
}

void NumberReader::skip(size_t count, unsigned shift) {
  if (next_ + count > count_) {
    fail();
    return;
  }
  bit_offset_ += count_bits(std::span(tokens_).subspan(next_, count), shift);
  next_ += count;
}

}  // namespace weir::codec
