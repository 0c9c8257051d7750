#pragma once

#include <array>
#include <string_view>

namespace weir::office {

// A report from a later release may hold a value that this one does not know.
template <class Enum, size_t Count>
std::string_view name_in(const std::array<std::string_view, Count>& names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return index < Count ? names[index] : "unknown";
}

}  // namespace weir::office
