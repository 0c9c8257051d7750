#include "span/numbers.h"

#include "span/compress.h"

namespace weir::codec {
namespace {

// Room for 64 bits a number, and for a whole word to be loaded or stored at the end.
size_t bit_bytes_for(size_t count) { return 8 * count + 16; }

// A zstd frame's own 9 bytes and its Huffman table outweigh what it could save on fewer.
constexpr size_t kCompressedTokensMin = 32;

// The stored size tells the three forms apart: one token for all, each as it is, or a zstd frame.
std::string_view shortest_form(std::string_view tokens) {
  if (tokens.substr(1) == tokens.substr(0, tokens.size() - 1)) return tokens.substr(0, 1);
  if (tokens.size() < kCompressedTokensMin) return tokens;
  const std::string_view frame = compress_frame(tokens, Content::tokens);
  return frame.size() < tokens.size() ? frame : tokens;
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
  // Locals stay in registers; members would be reloaded after each store of a char.
  BitSink bits = bits_;
  char* token = &tokens_[count_];
  for (const uint64_t number : numbers) *token++ = split(number, shift, bits);
  bits_ = bits;
  count_ += numbers.size();
}

void NumberWriter::flush(ByteWriter& out) {
  out.varint(count_);
  out.sized(shortest_form({tokens_.get(), count_}));
  bits_.put(0, 7);
  out.sized({bit_bytes_.get(), bits_.next});
  count_ = 0;
  bits_ = {.next = bit_bytes_.get()};
}

void NumberReader::clear() { count_ = next_ = bit_byte_count_ = bit_offset_ = 0; }

void NumberReader::load(ByteReader& in) {
  const uint64_t count = in.varint();
  const std::string_view tokens = in.sized();
  const std::string_view bits = in.sized();
  if (count == 0 || count > kBlockRowsMax || bits.size() > 8 * count || !in.ok()) {
    in.fail();
    return;
  }
  if (tokens_.size() < count) {
    tokens_.resize(count);
    bit_bytes_.resize(bit_bytes_for(count));
  }
  if (tokens.size() == count) {
    std::ranges::copy(tokens, tokens_.begin());
  } else if (tokens.size() == 1) {
    std::fill_n(tokens_.begin(), count, tokens[0]);
  } else if (!expand_frame(tokens, {tokens_.data(), count})) {
    in.fail();
    return;
  }
  std::ranges::copy(bits, bit_bytes_.begin());
  count_ = count;
  bit_byte_count_ = bits.size();
}

void NumberReader::get_all(std::span<uint64_t> numbers, unsigned shift) {
  if (next_ + numbers.size() > count_) {
    std::ranges::fill(numbers, 0);
    fail();
    return;
  }
  const char* token = tokens_.data() + next_;
  const char* bytes = bit_bytes_.data();
  size_t bit_offset = bit_offset_;
  for (uint64_t& number : numbers) number = join(*token++, shift, bytes, bit_offset);
  bit_offset_ = bit_offset;
  next_ += numbers.size();
}

}  // namespace weir::codec
