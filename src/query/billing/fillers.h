// A filler is a number that a collector writes in place of a reading, such as 65535 or -9999.
#pragma once

#include <algorithm>
#include <span>

#include "span/rows.h"

namespace weir {

// A float also matches if it is the filler rounded to 32 bits, as a device may have sent it.
inline bool is_filler(std::span<const double> fillers, ValueType type, uint64_t bits) {
  if (fillers.empty() || type == ValueType::string) return false;
  const double value = value_as_double(type, bits);
  return std::ranges::any_of(fillers, [&](double filler) {
    return value == filler || (type == ValueType::float64 && value == static_cast<float>(filler));
  });
}

// Whether one of some numbers from `least` to `most` may be a filler.
inline bool may_be_filler(std::span<const double> fillers, double least, double most) {
  const auto is_between = [&](double value) { return least <= value && value <= most; };
  return std::ranges::any_of(fillers, [&](double filler) {
    return is_between(filler) || is_between(static_cast<float>(filler));
  });
}

}  // namespace weir
