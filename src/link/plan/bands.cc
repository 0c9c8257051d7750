#include "link/plan/bands.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weir {
namespace {

constexpr double kCarryingPartMin = 0.55;

// How often in a pass each layer of a band rides. A carrier has one of each band at most.
double rides_of(const Band& band, double part_before, double carrying) {
  return std::min(band.times - 1, carrying * kOldPace / (band.part - part_before));
}

}  // namespace

double haste_at(double mix_share) { return std::clamp(2 - mix_share / kMixShareMin, 0.0, 1.0); }

double carrying_part(double mix_share) {
  return std::lerp(1 - kBands.back().part, kCarryingPartMin, haste_at(mix_share));
}

double layers_swept(double lost, double layers, double sent, double mix_share) {
  const double carrying = carrying_part(mix_share);
  const double passes = sent / layers / kPassShare;
  // A packet gives one shard at most, so its riders count only if the receiver has its old shard.
  const double known_old = std::min((1 - lost / layers) / carrying, 1.0);
  double swept = 0;
  double from = 0;
  const auto add = [&](double part, double times) {
    const double to = std::min(std::ceil(part * layers), lost);
    swept += (to - std::exchange(from, to)) * std::min(times * passes, 1.0);
  };
  for (double before = 0; const Band& band : kBands) {
    add(band.part, 1 + known_old * rides_of(band, std::exchange(before, band.part), carrying));
  }
  add(1, kOldPace);
  // Nor do two riders on one packet count twice.
  const double young = std::min(lost / layers, kBands.back().part);
  const double useful =
      carrying * kOldPace + young + kOldPace * (std::min(lost / layers, 1 - carrying) - young);
  return std::min(swept, sent * useful / kPassShare);
}

// Plain layers are solved as they come, carriers once their riders have come too, and what the
// mixes give at the very end. The power is fitted to the order's model.
double carried_after(double way, double mix_share) {
  constexpr double kPlainShare = 0.4;
  constexpr double kCarriersPower = 3.5;
  double end = 0;
  for (int hundredths = 0; hundredths <= 100; ++hundredths) {
    const double time = hundredths / 100.0;
    const double passes = time * (1 - mix_share) / kPassShare;
    const double solved = std::lerp(std::pow(passes, kCarriersPower), passes, kPlainShare);
    end = std::max(end, time + way * (1 - kPassShare * solved));
  }
  return end;
}

double shards_per_swept_packet(double mix_share) {
  double riders = 0;
  for (double before = 0; const Band& band : kBands) {
    riders += (band.part - before) * rides_of(band, before, carrying_part(mix_share));
    before = band.part;
  }
  return 1 + riders / kPassShare;
}

}  // namespace weir
