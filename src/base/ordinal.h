#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>

namespace weir {

// A counter that does not mix with counters of another Tag.
template <class Tag>
struct Ordinal {
  uint64_t value = 0;

  friend auto operator<=>(Ordinal, Ordinal) = default;
  friend Ordinal operator+(Ordinal from, uint64_t steps) { return {from.value + steps}; }
  friend Ordinal operator-(Ordinal from, uint64_t steps) { return {from.value - steps}; }
  friend uint64_t operator-(Ordinal to, Ordinal from) { return to.value - from.value; }
  Ordinal& operator++() {
    ++value;
    return *this;
  }
};

// An index in a replicated log. The first entry is at 1.
using Position = Ordinal<struct PositionTag>;

}  // namespace weir

template <class Tag>
struct fmt::formatter<weir::Ordinal<Tag>> : fmt::formatter<uint64_t> {
  auto format(weir::Ordinal<Tag> ordinal, format_context& context) const {
    return formatter<uint64_t>::format(ordinal.value, context);
  }
};
