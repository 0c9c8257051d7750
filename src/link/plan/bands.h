// The parts of the window, by age, and how often the sweep sends each (journal/two-sweeps.md).
#pragma once

#include <array>
#include <cstddef>

namespace weir {

// The youngest `part` of what is swept, less the bands before it, leaves about this many `times` in
// a pass: once plain, and otherwise added to the shards of carriers.
struct Band {
  double part = 0;
  double times = 1;
};

// Of 8 hours, these are 8 minutes, 1 hour and 3 hours.
inline constexpr std::array<Band, 3> kBands = {{{1.0 / 60, 14}, {1.0 / 8, 6}, {3.0 / 8, 2}}};

// The least share of full mixes in the repeats. They give nothing until the last packet has come,
// but they are what makes up for lost files, and for a second outage.
inline constexpr double kMixShareMin = 0.125;

// A pass sends each band once, and leaves out this share of the layers for mixes to give. Those are
// old ones, since a young one would hold up all that it rides on. With the fewest mixes, a pass
// then lasts a little longer than the window takes, as the usual catch-up does.
inline constexpr double kLeftOutShare = kMixShareMin - 0.004;
inline constexpr double kPassShare = 1 - kLeftOutShare;
// A pass sends this much of each part that is older than all bands.
inline constexpr double kOldPace = 1 - kLeftOutShare / (1 - kBands.back().part);

// How much it is worth to solve the longest outage early, from 1 down to 0. With many mixes most of
// it comes last anyway, so the shorter outages go first.
double haste_at(double mix_share);
// The oldest part of what is swept carries the riders. A carrier waits for its riders after the
// longest outage, so in a haste there are no more than an outage of an eighth needs.
double carrying_part(double mix_share);

// How many of the youngest `lost` of so many `layers` have left, once the sweep has sent `sent`.
double layers_swept(double lost, double layers, double sent, double mix_share);
// When a way behind the receiver has all of the longest outage, if it alone would need `way`. Both
// are in turns.
double carried_after(double way, double mix_share);
// The shards that are read for each one that the sweep sends.
double shards_per_swept_packet(double mix_share);

}  // namespace weir
