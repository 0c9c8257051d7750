#include "link/plan/bands.h"

#include <algorithm>
#include <utility>

namespace weir {

double part_swept(double part, double turns) {
  double swept = 0;
  double from = 0;
  const auto add = [&](Band band) {
    const double to = std::min(band.part, part);
    swept += (to - std::exchange(from, to)) * std::min(band.times * turns, 1.0);
  };
  std::ranges::for_each(kBands, add);
  add({1, 1});
  return swept;
}

double shards_per_swept_packet() {
  double shards = 1;
  for (double from = 0; const Band& band : kBands) {
    shards += (band.part - std::exchange(from, band.part)) * (band.times - 1);
  }
  return shards;
}

}  // namespace weir
