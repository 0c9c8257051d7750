#include "base/formats.h"

#include <atomic>

namespace weir {
namespace {

constexpr uint64_t kKnownFormatLevel = kFormatsOf050;

std::atomic<uint64_t>& in_force() {
  static std::atomic<uint64_t> level = kFirstFormatLevel;
  return level;
}

}  // namespace

FormatLevels format_levels() { return {kKnownFormatLevel, in_force()}; }

bool is_in_force(uint64_t level) { return in_force() >= level; }

void raise_formats_in_force(uint64_t level) {
  if (level > in_force()) in_force() = level;
}

}  // namespace weir
