// Numbers in decimal, written straight to memory. Each function returns the end of what it wrote,
// and may scribble on up to eight bytes beyond that.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>

namespace weir {

inline constexpr uint64_t kEightDigits = 100'000'000;

// A digit's value in each byte, the first lowest.
inline constexpr auto kFourDigits = [] {
  std::array<uint32_t, 10'000> table{};
  for (uint32_t n = 0; n < table.size(); ++n) {
    table[n] = n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24;
  }
  return table;
}();

// Likewise, for a number below kEightDigits.
inline uint64_t spread_digits(uint32_t number) {
  return kFourDigits[number / 10'000] | uint64_t{kFourDigits[number % 10'000]} << 32;
}

inline char* put_spread(uint64_t digits, int count, char* at) {
  static_assert(std::endian::native == std::endian::little);
  digits |= 0x3030'3030'3030'3030;
  std::memcpy(at, &digits, sizeof digits);
  return at + count;
}

// With leading zeros.
inline char* put_eight_digits(uint64_t number, char* at) {
  return put_spread(spread_digits(number), 8, at);
}

// Counted by branches, which are predicted: a computed length would hold up the next write.
template <int kCount = 1, uint64_t kLimit = 10>
[[gnu::always_inline]] inline char* put_up_to_eight_digits(uint64_t number, char* at) {
  if constexpr (kCount < 8) {
    if (number >= kLimit) return put_up_to_eight_digits<kCount + 1, kLimit * 10>(number, at);
  }
  return put_spread(spread_digits(number) >> 8 * (8 - kCount), kCount, at);
}

inline char* put_digits(uint64_t number, char* at) {
  if (number < kEightDigits) return put_up_to_eight_digits(number, at);
  const uint64_t high = number / kEightDigits;
  if (high < kEightDigits) {
    at = put_up_to_eight_digits(high, at);
  } else {
    at = put_eight_digits(high % kEightDigits, put_up_to_eight_digits(high / kEightDigits, at));
  }
  return put_eight_digits(number % kEightDigits, at);
}

inline char* put_integer(int64_t value, char* at) {
  const auto bits = static_cast<uint64_t>(value);
  *at = '-';
  return value < 0 ? put_digits(-bits, at + 1) : put_digits(bits, at);
}

// Most measurements have a few decimals. If dividing the digits gives the value back, so does
// parsing them, and under 16 digits no other spelling is as short. Null for any other value.
inline char* put_short_decimal(double value, char* at) {
  constexpr uint64_t kScale = 1'000'000;
  const double size = std::abs(value);
  if (!(size >= 1e-3 && size < 1e9)) return nullptr;
  const auto scaled = static_cast<int64_t>(size * kScale * 2 + 1) / 2;
  if (static_cast<double>(scaled) / kScale != size) return nullptr;
  *at = '-';
  at = put_digits(uint64_t(scaled) / kScale, value < 0 ? at + 1 : at);
  *at = '.';
  const uint64_t decimals = spread_digits(uint64_t(scaled) % kScale * 100);
  return put_spread(decimals, 8 - std::countl_zero(decimals | 1) / 8, at + 1);
}

}  // namespace weir
