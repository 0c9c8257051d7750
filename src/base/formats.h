// What lets neighbouring releases share a site (docs/internals/formats/wire.md). All that nodes
// store and tell each other has one level. A program writes nothing above the level in force at its
// site, which an operator raises once every node knows the next.
#pragma once

#include <cstdint>

namespace weir {

// That of a site which has never raised it.
inline constexpr uint64_t kFirstFormatLevel = 4;
// What release 0.4.1 added. Every node must know it.
inline constexpr uint64_t kFormatsOf041 = 5;
// What release 0.5.0 adds. Only a plant waits for it: an office stops as a whole for that release.
inline constexpr uint64_t kFormatsOf050 = 6;

struct FormatLevels {
  uint64_t known = 0;
  uint64_t in_force = 0;
};

// Of this process. From any thread.
FormatLevels format_levels();
bool is_in_force(uint64_t level);
// It never falls.
void raise_formats_in_force(uint64_t level);

}  // namespace weir
