#include "link/send/riders.h"

#include <cmath>

namespace weir {
namespace {

// A rider's lag is the time since it went plain, in passes. Each carrier asks for one, and may get
// one that is this far off, or more without haste, and where runs leave at once
// (journal/riders-in-step.md).
constexpr double kLagTolerated = 0.15;
constexpr double kLagMin = 0.125;
// Few carriers suit a layer, so it may ride again this many times sooner than it is due.
constexpr double kEagerness = 1.65;
// A lag that is just tolerated weighs as much as this many such waits.
constexpr double kLagWeight = 2.5;
// The tolerance grows for a layer that has waited more often than this.
constexpr double kPatientWaits = 2;

}  // namespace

uint64_t SweepShape::start_of(const Band& band) const {
  const auto reach = static_cast<uint64_t>(std::ceil(band.part * bytes.size() / layer_bytes));
  return bytes.to - std::min(reach, bytes.size() / layer_bytes) * layer_bytes;
}

void Riders::begin_layer(ByteRange own, const SweepShape& shape) {
  const uint64_t layer_bytes = shape.layer_bytes;
  const uint64_t start = own.from - own.from % layer_bytes;
  const uint64_t young = shape.start_of(kBands.back());
  times_.erase(times_.begin(), times_.lower_bound(young - young % layer_bytes));
  times_.erase(times_.lower_bound(shape.bytes.to), times_.end());
  riding_.clear();
  now_ += own.size();
  if (own.to > young && (2 * own.size() >= layer_bytes || !times_.contains(start)))
    times_[start] = {now_, now_};

  // Neighbours ask for nearly the same lag, so a span that lies in both waits only once too.
  const double place = (own.from + layer_bytes / 2.0 - shape.bytes.from) / shape.bytes.size();
  const double carrying = carrying_part(shape.mix_share);
  if (place > carrying || start < shape.bytes.from || start + layer_bytes > young) return;
  const double lag = std::lerp(kLagMin, 1 - kLagMin, place / carrying);
  for (uint64_t end = shape.bytes.to; const Band& band : kBands) {
    const ByteRange bytes{shape.start_of(band), end};
    end = bytes.from;
    const std::optional<uint64_t> layer = choose(bytes, band.times, lag, shape);
    if (!layer) continue;
    times_[*layer * layer_bytes].left_at = now_;
    riding_.insert(riding_.begin(), {bytes, *layer});
  }
}

// A new leader knows no layer's lag for a pass, and takes any as the right one.
std::optional<uint64_t> Riders::choose(ByteRange band, double times, double lag,
                                       const SweepShape& shape) const {
  const double pass = kPassShare * shape.bytes.size();
  const double tolerated =
      std::lerp(1, kLagTolerated, haste_at(shape.mix_share)) * shape.run_bytes / shape.layer_bytes;
  const uint64_t first = (band.from + shape.layer_bytes / 2) / shape.layer_bytes;
  std::optional<std::pair<double, uint64_t>> best;
  for (uint64_t layer = first; layer < first + band.size() / shape.layer_bytes; ++layer) {
    const auto found = times_.find(layer * shape.layer_bytes);
    const Times own = found != times_.end() ? found->second : Times{.left_at = -pass};
    const double waits = (now_ - own.left_at) / pass * times * kEagerness;
    const double own_lag = own.plain_at ? std::min((now_ - *own.plain_at) / pass, 1.0) : lag;
    const double off = std::abs(own_lag - lag) / tolerated;
    if (waits > 1 && off <= std::max(waits / kPatientWaits, 1.0))
      best = std::max(best, {{waits - kLagWeight * off, layer}});
  }
  return best ? std::optional(best->second) : std::nullopt;
}

std::vector<uint64_t> Riders::in(const StreamColumn& column) const {
  std::vector<uint64_t> layers;
  for (const auto& [band, layer] : riding_) {
    const uint64_t seats = band.size() / column.layer_bytes;
    const uint64_t first = column.layers_in(band).to - seats;
    layers.push_back(first + (layer + seats - first % seats) % seats);
  }
  return layers;
}

}  // namespace weir
