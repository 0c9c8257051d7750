#include "link/plan/bands.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weir {
namespace {

constexpr double kCarrierShare = kCarryingPart * kOldPace;

// How often in a pass each layer of a band rides. A carrier has one of each band at most.
double rides_of(const Band& band, double part_before) {
  return std::min(band.times - 1, kCarrierShare / (band.part - part_before));
}

}  // namespace

double layers_swept(double lost, double layers, double sent) {
  const double passes = sent / layers / kPassShare;
  // A packet gives one shard at most, so its riders count only if the receiver has its old shard.
  const double known_old = std::min((1 - lost / layers) / kCarryingPart, 1.0);
  double swept = 0;
  double from = 0;
  const auto add = [&](double part, double times) {
    const double to = std::min(std::ceil(part * layers), lost);
    swept += (to - std::exchange(from, to)) * std::min(times * passes, 1.0);
  };
  for (double before = 0; const Band& band : kBands) {
    add(band.part, 1 + known_old * rides_of(band, std::exchange(before, band.part)));
  }
  add(1, kOldPace);
  // Nor do two riders on one packet count twice.
  const double young = std::min(lost / layers, kBands.back().part);
  const double useful =
      kCarrierShare + young + kOldPace * (std::min(lost / layers, 1 - kCarryingPart) - young);
  return std::min(swept, sent * useful / kPassShare);
}

double shards_per_swept_packet() {
  double riders = 0;
  for (double before = 0; const Band& band : kBands) {
    riders += (band.part - before) * rides_of(band, before);
    before = band.part;
  }
  return 1 + riders / kPassShare;
}

}  // namespace weir
