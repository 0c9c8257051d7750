#include "span/huffman.h"

#include <utility>

#include "base/copy.h"
#include "base/vectorized.h"
#include "span/bits.h"
#include "span/numbers.h"

// Arrays here are written before they are read, and zeroing them would take much of the time.
// NOLINTBEGIN(*-member-init)

namespace weir::codec {
namespace {

constexpr size_t kTokenKinds = 256;
constexpr unsigned kLengthMax = 11;
constexpr size_t kCodesPerWord = kWordBitsMax / kLengthMax;
// Each code must be read before the next is found, so a long stream is cut into lanes, which the
// processor reads side by side.
constexpr size_t kLanesMax = 4;
constexpr size_t kLanedTokensMin = 512;

constexpr size_t kCodeBytesMax = kBlockRowsMax * kLengthMax / 8 + kLanesMax;
constexpr size_t kHeadBytesMax = 1 + kTokenKinds / 2 + 2 * (kLanesMax - 1);

using Counts = std::array<uint16_t, kTokenKinds>;
using Lengths = std::array<uint8_t, kTokenKinds>;  // 0 for a token that is absent

// The tokens that occur, rising.
struct Alphabet {
  std::array<uint8_t, kTokenKinds> tokens;
  size_t size = 0;

  std::span<const uint8_t> all() const { return {tokens.data(), size}; }
};

// The canonical code: shorter codes come first, and among equals lower tokens. Calls
// `visit(token, length, bits)` in that order, and `end_length(length)` after each length. A code's
// first bit is its lowest.
template <class Visit, class EndLength>
void for_each_code(const Alphabet& alphabet, const Lengths& lengths, const Visit& visit,
                   const EndLength& end_length) {
  std::array<uint16_t, kLengthMax + 2> ends{};
  for (const uint8_t token : alphabet.all()) ++ends[lengths[token] + 1];
  for (size_t length = 1; length < ends.size(); ++length) ends[length] += ends[length - 1];
  std::array<uint8_t, kTokenKinds> ordered;
  for (const uint8_t token : alphabet.all()) ordered[ends[lengths[token]]++] = token;
  uint32_t bits = 0;
  for (unsigned length = 1, i = 0; i < alphabet.size; end_length(length++)) {
    for (; i < ends[length]; ++i) {
      visit(ordered[i], length, bits);
      // Adds one from the far end: the highest zero is set, and the ones above it are cleared.
      const uint32_t zero = std::bit_floor((bits ^ ((1U << length) - 1)) | 1U);
      bits = (bits & (zero - 1)) | zero;
    }
  }
}

// ---- Encoding ----

Counts count_tokens(std::span<const uint8_t> tokens) {
  // Neighbours are often alike, and would wait for each other in one table.
  std::array<Counts, 4> parts{};
  size_t i = 0;
  for (; i + parts.size() <= tokens.size(); i += parts.size()) {
    for (size_t part = 0; part < parts.size(); ++part) ++parts[part][tokens[i + part]];
  }
  for (; i < tokens.size(); ++i) ++parts[0][tokens[i]];
  for (size_t token = 0; token < kTokenKinds; ++token) {
    parts[0][token] += parts[1][token] + parts[2][token] + parts[3][token];
  }
  return parts[0];
}

// Each token's place is the number of rarer ones, which vectors count faster than a sort compares.
Alphabet rarest_first(const Alphabet& alphabet, const Counts& counts) {
  constexpr size_t kGroup = 32;
  std::array<int32_t, kTokenKinds> keys{};
  for (size_t i = 0; i < alphabet.size; ++i) {
    keys[i] = counts[alphabet.tokens[i]] << 8 | alphabet.tokens[i];
  }
  Alphabet sorted;
  sorted.size = alphabet.size;
  for (size_t begin = 0; begin < alphabet.size; begin += kGroup) {
    std::array<int32_t, kGroup> places{};
    for (size_t other = 0; other < alphabet.size; ++other) {
#pragma GCC unroll 1
      for (size_t i = 0; i < kGroup; ++i) places[i] += keys[other] < keys[begin + i] ? 1 : 0;
    }
    for (size_t i = 0; i < std::min(kGroup, alphabet.size - begin); ++i) {
      sorted.tokens[places[i]] = alphabet.tokens[begin + i];
    }
  }
  return sorted;
}

// Huffman's construction, with each count raised to `count_min`. Leaves and joined nodes each come
// in rising order of weight, so the lightest node is at the front of one of the two.
void find_lengths(const Alphabet& sorted, const Counts& counts, uint32_t count_min,
                  Lengths& lengths) {
  constexpr uint32_t kNotYet = ~0U;
  const size_t first_joined = sorted.size + 1;
  const size_t root = first_joined + sorted.size - 2;
  std::array<uint32_t, 2 * kTokenKinds> weights;
  std::array<uint16_t, 2 * kTokenKinds> parents;
  for (size_t i = 0; i < sorted.size; ++i) {
    weights[i] = std::max<uint32_t>(counts[sorted.tokens[i]], count_min);
  }
  std::fill(&weights[sorted.size], &weights[root] + 1, kNotYet);
  size_t leaf = 0;
  size_t joined = first_joined;
  const auto take_lightest = [&](size_t parent) {
    const auto is_leaf = static_cast<size_t>(weights[leaf] <= weights[joined]);
    const size_t node = joined - (joined - leaf) * is_leaf;
    leaf += is_leaf;
    joined += 1 - is_leaf;
    parents[node] = parent;
    return weights[node];
  };
  for (size_t node = first_joined; node <= root; ++node) {
    const uint32_t lighter = take_lightest(node);
    weights[node] = lighter + take_lightest(node);
  }
  std::array<uint8_t, 2 * kTokenKinds> depths;
  depths[root] = 0;
  for (size_t node = root; node-- > first_joined;) depths[node] = depths[parents[node]] + 1;
  for (size_t i = 0; i < sorted.size; ++i) lengths[sorted.tokens[i]] = depths[parents[i]] + 1;
}

// Four bits for each length. 0 stands for one absent token, and kLengthMax + n for 2^n of them.
char* put_lengths(const Alphabet& alphabet, const Lengths& lengths, char* out) {
  BitSink sink(out);
  unsigned next = 0;
  for (const uint8_t token : alphabet.all()) {
    while (next < token) {
      const unsigned twos = std::min(width_of(token - next) - 1, 15 - kLengthMax);
      sink.put_word(twos == 0 ? 0 : kLengthMax + twos, 4);
      next += 1U << twos;
    }
    sink.put_word(lengths[next++], 4);
  }
  return sink.finish();
}

char* put_lane(std::span<const uint8_t> tokens, const Lengths& lengths,
               const std::array<uint16_t, kTokenKinds>& codes, char* out) {
  BitSink sink(out);
  size_t i = 0;
  for (; i + kCodesPerWord <= tokens.size(); i += kCodesPerWord) {
    uint64_t word = 0;
    uint64_t count = 0;
    for (const uint8_t token : tokens.subspan(i, kCodesPerWord)) {
      word |= uint64_t{codes[token]} << count;
      count += lengths[token];
    }
    sink.put_word(word, count);
  }
  for (const uint8_t token : tokens.subspan(i)) sink.put_word(codes[token], lengths[token]);
  return sink.finish();
}

WEIR_VECTORIZED char* put_code(std::span<const uint8_t> tokens, char* out) {
  const Counts counts = count_tokens(tokens);
  Alphabet alphabet;
  uint8_t highest = 0;
  for (const uint8_t token : tokens) highest = std::max(highest, token);
  size_t kinds = 0;
  for (size_t token = 0; token <= highest; ++token) {
    alphabet.tokens[kinds] = token;
    kinds += static_cast<size_t>(counts[token] != 0);
  }
  alphabet.size = kinds;
  const Alphabet sorted = rarest_first(alphabet, counts);
  Lengths lengths;
  // The rarest token has the longest code, which shortens as rare tokens are made to weigh more.
  for (uint32_t count_min = 1 + (tokens.size() >> kLengthMax);; count_min *= 2) {
    find_lengths(sorted, counts, count_min, lengths);
    if (lengths[sorted.tokens[0]] <= kLengthMax) break;
  }
  std::array<uint16_t, kTokenKinds> codes;
  for_each_code(
      alphabet, lengths, [&](uint8_t token, unsigned, uint32_t bits) { codes[token] = bits; },
      [](unsigned) {});

  const size_t lanes = tokens.size() < kLanedTokensMin ? 1 : kLanesMax;
  *out = static_cast<char>(lanes);
  char* const sizes = put_lengths(alphabet, lengths, out + 1);
  out = sizes + (lanes - 1) * sizeof(uint16_t);
  const size_t lane_tokens = tokens.size() / lanes;
  for (size_t lane = 0; lane + 1 < lanes; ++lane) {
    char* const end =
        put_lane(tokens.subspan(lane * lane_tokens, lane_tokens), lengths, codes, out);
    const auto size = static_cast<uint16_t>(end - std::exchange(out, end));
    std::memcpy(sizes + lane * sizeof size, &size, sizeof size);
  }
  return put_lane(tokens.subspan((lanes - 1) * lane_tokens), lengths, codes, out);
}

// ---- Decoding ----

// The list ends where the code is complete, so every string of bits begins with some token's code.
bool get_lengths(ByteReader& in, Alphabet& alphabet, Lengths& lengths) {
  int32_t room = 1 << kLengthMax;
  size_t token = 0;
  size_t kinds = 0;
  for (unsigned halves = 1; room > 0; halves >>= 4) {
    if (halves == 1) halves = 0x100 | in.fixed<uint8_t>();
    const unsigned length = halves % 16;
    if (token >= kTokenKinds) return false;
    if (length == 0 || length > kLengthMax) {
      token += length == 0 ? 1 : 1 << (length - kLengthMax);
    } else {
      room -= 1 << (kLengthMax - length);
      alphabet.tokens[kinds++] = token;
      lengths[token++] = length;
    }
  }
  alphabet.size = kinds;
  return room == 0;
}

// For each value of the next bits: the length of the code that they begin with, and its token.
class Table {
 public:
  Table(const Alphabet& alphabet, const Lengths& lengths) {
    entries_[0] = entries_[1] = 0;
    for_each_code(
        alphabet, lengths,
        [&](uint8_t token, unsigned length, uint32_t bits) {
          entries_[bits] = token << 8 | length;
        },
        [&](unsigned length) {
          const size_t size = size_t{1} << length;
          mask_ = size - 1;
          if (length < kLengthMax) std::copy_n(entries_.begin(), size, entries_.begin() + size);
        });
  }

  // Reads `Count` tokens from each lane, into places that lie `lane_tokens` apart. The stores are
  // volatile, or g++ would join them, at twice the cost.
  template <size_t Count, size_t Lanes>
  void get(const char* bytes, std::span<size_t, Lanes> bit_offsets, volatile char* tokens,
           size_t lane_tokens) const {
    // The top bit moves down as the word is used, and so counts the bits that were taken.
    std::array<uint64_t, Lanes> words;
    for (size_t lane = 0; lane < Lanes; ++lane) {
      words[lane] = word_at(bytes, bit_offsets[lane]) | uint64_t{1} << 63;
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < Count; ++i) {
#pragma GCC unroll 4
      for (size_t lane = 0; lane < Lanes; ++lane) {
        const uint32_t entry = entries_[words[lane] & mask_];
        words[lane] >>= entry % 64;
        tokens[lane * lane_tokens + i] = static_cast<char>(entry >> 8);
      }
    }
    for (size_t lane = 0; lane < Lanes; ++lane) bit_offsets[lane] += std::countl_zero(words[lane]);
  }

 private:
  std::array<uint16_t, 1 << kLengthMax> entries_;
  uint64_t mask_ = 0;
};

template <size_t Lanes>
bool get_lanes(ByteReader& in, const Table& table, std::span<char> tokens) {
  std::array<size_t, Lanes + 1> edges{};
  for (size_t lane = 1; lane < Lanes; ++lane) edges[lane] = edges[lane - 1] + in.fixed<uint16_t>();
  edges[Lanes] = in.rest().size();
  if (!in.ok() || edges[Lanes - 1] > edges[Lanes] || edges[Lanes] > kCodeBytesMax) return false;
  // A forged lane may run on past its end, and is refused for that whatever it finds there.
  std::array<char, 2 * kCodeBytesMax + sizeof(uint64_t)> bytes;
  std::fill_n(copy_to(in.rest(), bytes.begin()), sizeof(uint64_t), 0);

  std::array<size_t, Lanes> offsets;
  for (size_t lane = 0; lane < Lanes; ++lane) offsets[lane] = 8 * edges[lane];
  const size_t lane_tokens = tokens.size() / Lanes;
  size_t done = 0;
  for (; done + kCodesPerWord <= lane_tokens; done += kCodesPerWord) {
    table.get<kCodesPerWord, Lanes>(bytes.data(), offsets, &tokens[done], lane_tokens);
  }
  bool exact = true;
  for (size_t lane = 0; lane < Lanes; ++lane) {
    const size_t end = lane + 1 < Lanes ? (lane + 1) * lane_tokens : tokens.size();
    for (size_t i = lane * lane_tokens + done; i < end; ++i) {
      table.get<1, 1>(bytes.data(), std::span<size_t, 1>(&offsets[lane], 1), &tokens[i], 0);
    }
    exact = exact && (offsets[lane] + 7) / 8 == edges[lane + 1];
  }
  return exact;
}

}  // namespace

std::string_view encode_huffman(std::string_view tokens) {
  thread_local std::string coded(kHeadBytesMax + kCodeBytesMax + sizeof(uint64_t), '\0');
  const std::span bytes(reinterpret_cast<const uint8_t*>(tokens.data()), tokens.size());
  return {coded.data(), put_code(bytes, coded.data())};
}

bool is_huffman(std::string_view bytes) {
  return !bytes.empty() && (bytes[0] == 1 || bytes[0] == kLanesMax);
}

WEIR_VECTORIZED bool decode_huffman(std::string_view bytes, std::span<char> tokens) {
  ByteReader in(bytes);
  const auto lanes = in.fixed<uint8_t>();
  Alphabet alphabet;
  Lengths lengths;
  if (!is_huffman(bytes) || !get_lengths(in, alphabet, lengths)) return false;
  const Table table(alphabet, lengths);
  return lanes == 1 ? get_lanes<1>(in, table, tokens) : get_lanes<kLanesMax>(in, table, tokens);
}

}  // namespace weir::codec

// NOLINTEND(*-member-init)
