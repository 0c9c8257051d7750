// How much more often the sweep sends the young parts of the window (journal/riders.md).
#pragma once

#include <array>

namespace weir {

// The youngest `part` of what is swept, less the bands before it, leaves about this many `times` in
// a turn: once plain, and otherwise added to shards that are older than all bands.
struct Band {
  double part = 0;
  double times = 1;
};

// Of 8 hours, these are 8 minutes, 1 hour and 3 hours. Each further rider leaves more of the
// longest outage to be solved at its very end.
inline constexpr std::array<Band, 3> kBands = {{{1.0 / 60, 20}, {1.0 / 8, 6}, {3.0 / 8, 2}}};

// How many of the youngest `lost` of so many `layers` have left, once the sweep has sent `sent`.
double layers_swept(double lost, double layers, double sent);
// The shards that are read for each one that the sweep sends.
double shards_per_swept_packet();

}  // namespace weir
