// Maps a run of doubles to integers that are close when the doubles are, and back, bit for bit.
#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "span/decimal.h"
#include "span/rows.h"

namespace weir::codec {

struct FloatForm {
  static constexpr unsigned kPlacesMax = 22;  // 10^22 is the last power that a double holds exactly
  static constexpr unsigned kCodes = 2 * (kPlacesMax + 2);

  // Every value is a float32, widened.
  bool narrow = false;
  // The integer is the value times 10^places, and a correction counts the representable values
  // between that decimal and the truth. Otherwise the integer is the value's own bits.
  bool decimal = false;
  unsigned places = 0;

  constexpr unsigned code() const {
    return 2 * (decimal ? places + 1 : 0) + static_cast<unsigned>(narrow);
  }
  static FloatForm from_code(unsigned code) {
    return {.narrow = code % 2 == 1, .decimal = code >= 2, .places = code >= 2 ? code / 2 - 1 : 0};
  }
};

// Picks the form that looks cheapest. The spans are equally long; `corrections` is written only
// for a decimal form.
FloatForm floats_to_integers(std::span<const uint64_t> bits, std::span<uint64_t> integers,
                             std::span<uint64_t> corrections);

// In place. `corrections` is empty if all are zero.
void integers_to_floats(FloatForm form, std::span<uint64_t> integers,
                        std::span<const uint64_t> corrections);

// Gives each float a form of its own, one that needs no correction. Other types keep their bits,
// and get a code of zero.
void each_float_to_integer(std::span<const ValueType> types, std::span<const uint64_t> bits,
                           std::span<uint64_t> integers, std::span<uint64_t> form_codes);

// The reverse, in place. The codes are below FloatForm::kCodes.
void each_integer_to_float(std::span<const ValueType> types, std::span<const uint64_t> form_codes,
                           std::span<uint64_t> integers);

inline constexpr auto kScales = powers_of_ten<double, FloatForm::kPlacesMax + 1>();

// Turns sign and magnitude into two's complement, and back.
template <class Signed>
Signed flip_negative(Signed bits) {
  return bits ^
         ((bits >> std::numeric_limits<Signed>::digits) & std::numeric_limits<Signed>::max());
}

// The value's place among all values of its type.
inline uint64_t rank_of(double value, bool narrow) {
  if (!narrow) return static_cast<uint64_t>(flip_negative(std::bit_cast<int64_t>(value)));
  const int64_t rank = flip_negative(std::bit_cast<int32_t>(static_cast<float>(value)));
  return static_cast<uint64_t>(rank);
}

inline uint64_t bits_at_rank(uint64_t rank, bool narrow) {
  if (!narrow) return static_cast<uint64_t>(flip_negative(static_cast<int64_t>(rank)));
  return widened_bits(std::bit_cast<float>(flip_negative(static_cast<int32_t>(rank))));
}

inline uint64_t rank_of_decimal(uint64_t integer, FloatForm form) {
  const auto scaled = static_cast<double>(static_cast<int64_t>(integer));
  return rank_of(scaled / kScales[form.places], form.narrow);
}

// For an integer that needs no correction.
inline uint64_t float_bits_of(uint64_t integer, FloatForm form) {
  if (!form.decimal) return bits_at_rank(integer, form.narrow);
  const double value = static_cast<double>(static_cast<int64_t>(integer)) / kScales[form.places];
  return form.narrow ? widened_bits(static_cast<float>(value)) : std::bit_cast<uint64_t>(value);
}

}  // namespace weir::codec
