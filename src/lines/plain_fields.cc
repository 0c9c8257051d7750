#include "lines/plain_fields.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#define WEIR_AVX2 [[gnu::target("avx2,bmi,bmi2,lzcnt")]]

namespace weir {
namespace {

constexpr ptrdiff_t kVectorBytes = 32;
constexpr unsigned kDigitsMax = 19;
// LineReader checks the line's length between calls.
constexpr ptrdiff_t kCallBytesMax = 4096;

// Every processor that has these also has LZCNT.
bool has_avx2() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"); }

// The value is `digits / 10^places`.
struct Decimal {
  uint64_t digits = 0;
  unsigned places = 0;
  bool has_point = false;
  bool negative = false;

  bool to_integer(uint64_t& bits) const {
    bits = negative ? 0 - digits : digits;
    return !has_point && digits <= INT64_MAX;
  }
};

struct Reciprocal {
  uint64_t scaled = 0;  // 2^(63 + twos) / 10^places, whose highest bit is set
  uint64_t twos = 0;
};

constexpr auto kReciprocals = [] {
  std::array<Reciprocal, kDigitsMax + 1> all{};
  uint64_t power = 1;
  for (Reciprocal& one : all) {
    one.twos = std::bit_width(power - 1);
    one.scaled = static_cast<uint64_t>((__uint128_t{1} << (63 + one.twos)) / power);
    power *= 10;
  }
  return all;
}();

// Multiplies by a reciprocal that is cut to 64 bits. The true product then lies between `least` and
// `least + 2`, so if both round to one double, that is the nearest. For about one number in 300
// they do not, and this returns false.
bool to_double(Decimal number, uint64_t& bits) {
  const Reciprocal& reciprocal = kReciprocals[number.places];
  const int shift = std::countl_zero(number.digits | 1);
  const auto least =
      static_cast<int64_t>(__uint128_t{number.digits << shift} * reciprocal.scaled >> 65);
  const auto rounded = static_cast<double>(least);
  const uint64_t exponent = 1023 + 2 - reciprocal.twos - shift;
  const uint64_t scale = static_cast<uint64_t>(number.negative) << 63 | exponent << 52;
  bits = std::bit_cast<uint64_t>(rounded * std::bit_cast<double>(scale));
  return number.digits == 0 || rounded == static_cast<double>(least + 2);
}

WEIR_AVX2 __m256i load(const char* from) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
}

// A bit for each byte that is one of these.
template <char... Wanted>
WEIR_AVX2 uint32_t places_of(__m256i bytes) {
  return _mm256_movemask_epi8((_mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(Wanted)) | ...));
}

// All ones in the last `count` bytes.
WEIR_AVX2 __m256i last_bytes(unsigned count) {
  alignas(64) static constexpr auto kZerosThenOnes = [] {
    std::array<char, 2 * kVectorBytes> bytes{};
    std::fill(bytes.begin() + kVectorBytes, bytes.end(), -1);
    return bytes;
  }();
  return load(&kZerosThenOnes[count]);
}

// The last 24 bytes hold one digit each, from 0 to 9. Neighbours join into numbers of two digits,
// then four, then eight.
WEIR_AVX2 uint64_t join_digits(__m256i digits) {
  const __m256i twos = _mm256_maddubs_epi16(digits, _mm256_set1_epi16(1 << 8 | 10));
  const __m256i fours = _mm256_madd_epi16(twos, _mm256_set1_epi32(1 << 16 | 100));
  const __m256i eights =
      _mm256_madd_epi16(_mm256_packus_epi32(fours, fours), _mm256_set1_epi32(1 << 16 | 10'000));
  const auto high = static_cast<uint64_t>(_mm256_extract_epi64(eights, 0));
  const auto low = static_cast<uint64_t>(_mm256_extract_epi64(eights, 2));
  return (high >> 32) * 10'000'000'000'000'000 + (low & 0xffffffff) * 100'000'000 + (low >> 32);
}

// Reads the byte at `begin`, and the 33 bytes before `end`.
WEIR_AVX2 bool read_decimal(const char* begin, const char* end, Decimal& number) {
  number.negative = *begin == '-';
  const ptrdiff_t size = end - begin - static_cast<int>(number.negative);
  if (size < 1 || size > kDigitsMax + 1) return false;
  const uint32_t inside = ~0U << (kVectorBytes - size);
  const __m256i text = load(end - kVectorBytes);
  const __m256i zeros = _mm256_set1_epi8('0');
  const __m256i values = text ^ zeros;
  const uint32_t digits = places_of<0>(_mm256_subs_epu8(values, _mm256_set1_epi8(9)));
  const uint32_t points = places_of<'.'>(text) & inside;
  number.has_point = points != 0;
  const unsigned count = size - static_cast<int>(number.has_point);
  if ((inside & ~digits) != points || (points & (points - 1)) != 0 || count - 1 >= kDigitsMax) {
    return false;
  }
  // The digits before the point move up by one byte, over it.
  const unsigned unmoved = std::countl_zero(points);
  const __m256i moved = load(end - kVectorBytes - 1) ^ zeros;
  number.digits =
      join_digits(_mm256_blendv_epi8(moved, values, last_bytes(unmoved)) & last_bytes(count));
  number.places = unmoved % kVectorBytes;
  return true;
}

// Reads two vectors from `at`. Returns the field's end, or null if it is not plain.
WEIR_AVX2 const char* read_field(const char* at, std::vector<Line::Field>& fields) {
  uint64_t ends = places_of<',', ' ', '\n', '\r'>(load(at));
  uint64_t marks = places_of<'=', '\\'>(load(at));
  if (ends == 0) {
    ends = uint64_t{places_of<',', ' ', '\n', '\r'>(load(at + kVectorBytes))} << kVectorBytes;
    marks |= uint64_t{places_of<'=', '\\'>(load(at + kVectorBytes))} << kVectorBytes;
    if (ends == 0) return nullptr;
  }
  const char* end = at + std::countr_zero(ends);
  const char* equals = at + std::countr_zero(marks);
  if (equals == at || equals >= end || *equals != '=') return nullptr;
  const bool is_integer = end[-1] == 'i';
  Decimal number;
  uint64_t bits = 0;
  if (!read_decimal(equals + 1, end - static_cast<int>(is_integer), number) ||
      !(is_integer ? number.to_integer(bits) : to_double(number, bits))) {
    return nullptr;
  }
  Line::Field& field = fields.emplace_back();
  field.name = {at, equals};
  field.bits = bits;
  field.type = is_integer ? ValueType::integer : ValueType::float64;
  return end;
}

WEIR_AVX2 [[gnu::flatten]] bool read_fields(const char*& at, const char* last_start,
                                            std::vector<Line::Field>& fields) {
  for (const char* start = at;;) {
    const char* end = read_field(start, fields);
    if (end == nullptr || *end != ',' || end >= last_start) {
      at = end != nullptr ? end : start;
      return end != nullptr;
    }
    start = end + 1;
  }
}

WEIR_AVX2 [[gnu::flatten]] bool read_integer(std::string_view text, int64_t& value) {
  Decimal number;
  uint64_t bits = 0;
  if (!read_decimal(text.begin(), text.end(), number) || !number.to_integer(bits)) return false;
  value = static_cast<int64_t>(bits);
  return true;
}

}  // namespace

bool read_plain_fields(std::string_view body, const char*& at, std::vector<Line::Field>& fields) {
  const ptrdiff_t room = body.end() - at - 2 * kVectorBytes;
  return has_avx2() && at - body.begin() > kVectorBytes && room >= 0 &&
         read_fields(at, at + std::min(room, kCallBytesMax), fields);
}

bool read_plain_integer(std::string_view body, std::string_view text, int64_t& value) {
  return has_avx2() && !text.empty() && text.end() - body.begin() > kVectorBytes &&
         read_integer(text, value);
}

}  // namespace weir
