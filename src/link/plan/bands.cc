#include "link/plan/bands.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weir {

double layers_swept(double lost, double layers, double sent) {
  // A packet gives one shard at most, so its riders count only if the receiver has its old shard.
  const double known_old = std::min((1 - lost / layers) / (1 - kBands.back().part), 1.0);
  double swept = 0;
  double from = 0;
  const auto add = [&](Band band) {
    const double to = std::min(std::ceil(band.part * layers), lost);
    swept += (to - std::exchange(from, to)) *
             std::min((1 + (band.times - 1) * known_old) * sent / layers, 1.0);
  };
  std::ranges::for_each(kBands, add);
  add({1, 1});
  return std::min(swept, sent);
}

double shards_per_swept_packet() {
  double shards = 1;
  for (double from = 0; const Band& band : kBands) {
    shards += (band.part - std::exchange(from, band.part)) * (band.times - 1);
  }
  return shards;
}

}  // namespace weir
