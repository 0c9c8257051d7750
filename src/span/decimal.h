// Powers of ten, in which both clocks and people round.
#pragma once

#include <array>
#include <cstdint>

namespace weir::codec {

template <class Number, size_t Count>
constexpr std::array<Number, Count> powers_of_ten() {
  std::array<Number, Count> powers{1};
  for (size_t i = 1; i < Count; ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}

inline constexpr auto kTens = powers_of_ten<uint64_t, 16>();

// Divides out up to 15 trailing zeros, and returns how many.
inline unsigned strip_zeros(uint64_t& number) {
  unsigned zeros = 0;
#pragma GCC unroll 4
  for (unsigned step = 8; step > 0; step /= 2) {
    const uint64_t quotient = number / kTens[step];
    const uint64_t exact = 0 - static_cast<uint64_t>(quotient * kTens[step] == number);
    number ^= (number ^ quotient) & exact;
    zeros += step & static_cast<unsigned>(exact);
  }
  return zeros;
}

}  // namespace weir::codec
