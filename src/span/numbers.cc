#include "span/numbers.h"

#include "base/all_equal.h"
#include "span/compress.h"
#include "span/repeats.h"

namespace weir::codec {
namespace {

// Room for 64 bits a number, and for a whole word to be loaded or stored at the end.
size_t bit_bytes_for(size_t count) { return 8 * count + 16; }

// A zstd frame's own 9 bytes and its Huffman table outweigh what it could save on fewer.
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
  const std::string_view frame =
      tokens.size() < kCompressedTokensMin ? tokens : compress_frame(tokens, Content::tokens);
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
    std::ranges::copy(in.raw(tokens.size()), tokens.begin());
  } else if (form == kRepeatedTokens) {
    decode_repeats(in, tokens);
  } else if (!expand_frame(in.sized(), tokens)) {
    in.fail();
  }
}

constexpr uint8_t extra_bits(uint8_t token) { return token >= kDirectTokens ? token / 2 - 5 : 0; }

// What a token says: the bits above those that are stored, and how many are stored.
struct TokenTables {
  std::array<uint8_t, 256> high{};
  std::array<uint8_t, 256> extra{};
  std::array<uint64_t, 64> power{};  // a product is cheaper than a shift by a variable
  // The reverse, by the place of a number's highest bit.
  std::array<uint8_t, 64> extra_at{};
  std::array<uint8_t, 64> token_at{};  // less the bits that are not stored
  std::array<uint64_t, 64> mask{};

  constexpr TokenTables() {
    for (unsigned token = 0; token < high.size(); ++token) {
      high[token] = token < kDirectTokens ? token : 2 + token % 2;
      extra[token] = extra_bits(token);
    }
    for (unsigned i = 0; i < power.size(); ++i) {
      power[i] = uint64_t{1} << i;
      mask[i] = power[i] - 1;
      extra_at[i] = power[i] < kDirectTokens ? 0 : i - 1;
      token_at[i] = power[i] < kDirectTokens ? 0 : 2 * i + 6;
    }
  }
};
constexpr TokenTables kTables;

struct Split {
  char token = 0;
  size_t count = 0;
  uint64_t bits = 0;
};

Split split(uint64_t number, unsigned shift) {
  const size_t highest = 63 ^ std::countl_zero(number >> shift | 1);
  const size_t count = kTables.extra_at[highest] + size_t{shift};
  return {static_cast<char>((number >> count) + kTables.token_at[highest]), count,
          number & kTables.mask[count]};
}

// The most bits that one load gives, at any offset within its first byte.
constexpr unsigned kLoadBitsMax = 56;

template <bool MayExceedLoad>
uint64_t join(uint8_t token, unsigned shift, const char* bytes, size_t& bit_offset) {
  size_t count = kTables.extra[token] + shift;
  uint64_t bits = 0;
  std::memcpy(&bits, bytes + bit_offset / 8, sizeof bits);
  bits >>= bit_offset % 8;
  if (MayExceedLoad && count > kLoadBitsMax) {
    const uint64_t ninth = static_cast<uint8_t>(bytes[bit_offset / 8 + 8]);
    bits |= ninth << 56 << (8 - bit_offset % 8);
    count %= 64;
  }
  bit_offset += count;
  return kTables.high[token] * kTables.power[count] | (bits & kTables.mask[count]);
}

}  // namespace

// NOLINTBEGIN(*-avoid-c-arrays)
NumberWriter::NumberWriter()
    : tokens_(std::make_unique_for_overwrite<char[]>(kBlockRowsMax)),
      bit_bytes_(std::make_unique_for_overwrite<char[]>(bit_bytes_for(kBlockRowsMax))),
      bits_{.next = bit_bytes_.get()} {}
// NOLINTEND(*-avoid-c-arrays)

void NumberWriter::put_all(std::span<const uint64_t> numbers, unsigned shift) {
  WEIR_CHECK(count_ + numbers.size() <= kBlockRowsMax);
  char* token = &tokens_[count_];
  count_ += numbers.size();
  const uint64_t all_bits = all_bits_of(numbers);
  if (shift == 0 && all_bits < kDirectTokens) {
    for (const uint64_t number : numbers) *token++ = static_cast<char>(number);
    return;
  }
  // Locals stay in registers; members would be reloaded after each store of a char.
  BitSink bits = bits_;
  size_t i = 0;
  if (std::max(width_of(all_bits), shift) <= kLoadBitsMax / 2) {
    for (; i + 2 <= numbers.size(); i += 2) {
      const Split a = split(numbers[i], shift);
      const Split b = split(numbers[i + 1], shift);
      token[i] = a.token;
      token[i + 1] = b.token;
      bits.put_up_to_56(a.bits | b.bits << a.count, a.count + b.count);
    }
  }
  for (; i < numbers.size(); ++i) {
    const Split one = split(numbers[i], shift);
    token[i] = one.token;
    bits.put(one.bits, one.count);
  }
  bits_ = bits;
}

char NumberWriter::put_bits_of(uint64_t number) {
  const Split one = split(number, 0);
  bits_.put(one.bits, one.count);
  return one.token;
}

void NumberWriter::flush(ByteWriter& out) {
  bits_.put(0, 7);
  const std::string_view bits(bit_bytes_.get(), bits_.next);
  write_tokens({tokens_.get(), count_}, bits.size(), out);
  if (!bits.empty()) out.sized(bits);
  count_ = 0;
  bits_ = {.next = bit_bytes_.get()};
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
  std::ranges::copy(bits, bit_bytes_.begin());
  count_ = count;
  bit_byte_count_ = bits.size();
}

uint64_t NumberReader::get_wide(uint8_t token) {
  return join<true>(token, 0, bit_bytes_.data(), bit_offset_);
}

void NumberReader::get_all(std::span<uint64_t> numbers, unsigned shift) {
  if (next_ + numbers.size() > count_) {
    std::ranges::fill(numbers, 0);
    fail();
    return;
  }
  const auto tokens = std::span(tokens_).subspan(next_, numbers.size());
  next_ += numbers.size();
  uint8_t highest = 0;
  for (const uint8_t token : tokens) highest = std::max(highest, token);
  const unsigned bits_max = extra_bits(highest) + shift;
  const char* bytes = bit_bytes_.data();
  size_t offset = bit_offset_;
  uint64_t* number = numbers.data();
  if (bits_max == 0) {
    std::ranges::copy(tokens, number);
  } else if (bits_max <= kLoadBitsMax) {
#pragma GCC unroll 4
    for (const uint8_t token : tokens) *number++ = join<false>(token, shift, bytes, offset);
  } else {
    for (const uint8_t token : tokens) *number++ = join<true>(token, shift, bytes, offset);
  }
  bit_offset_ = offset;
}

void NumberReader::skip(size_t count, unsigned shift) {
  if (next_ + count > count_) {
    fail();
    return;
  }
  uint32_t bit_count = 0;
  for (const uint8_t token : std::span(tokens_).subspan(next_, count)) {
    bit_count += static_cast<uint8_t>(extra_bits(token) + shift) % 64;
  }
  bit_offset_ += bit_count;
  next_ += count;
}

}  // namespace weir::codec
