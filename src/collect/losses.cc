#include "collect/losses.h"

#include <fmt/format.h>

namespace weir {

uint64_t Losses::total() const {
  uint64_t sum = 0;
  for (const auto& count : counts_) sum += count;
  return sum;
}

std::string Losses::text() const {
  static constexpr std::array<const char*, kKinds> kNames = {
      "datagrams that came faster than they were read",
      "bytes that were no sound frame",
      "frames, or parts of them, whose configuration is not known",
      "lines whose time their PMU had already used too often",
      "lines of a PMU that has the ID and the station of another",
      "objects of IEC 104 that could not be read",
      "lines for which the spool had no room",
      "damaged stretches of the spool",
      "lines that the plant refused"};
  std::string text;
  for (size_t kind = 0; kind < kKinds; ++kind) {
    const uint64_t count = counts_[kind];
    if (count > 0) text += fmt::format("{}{} {}", text.empty() ? "" : "; ", count, kNames[kind]);
  }
  return text;
}

}  // namespace weir
