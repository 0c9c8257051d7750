// Maps a run of doubles to integers that are close when the doubles are, and back, bit for bit.
#pragma once

#include <cstdint>
#include <span>

#include "span/model.h"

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

  unsigned code() const { return 2 * (decimal ? places + 1 : 0) + static_cast<unsigned>(narrow); }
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
void each_integer_to_float(std::span<const ValueType> types, std::span<uint64_t> integers,
                           std::span<const uint64_t> form_codes);

}  // namespace weir::codec
