#include "link/send/sweep.h"

#include <cmath>
#include <numeric>

namespace weir {
namespace {

constexpr uint64_t kStrideRuns = 16;
constexpr uint64_t kStrideLayersMax = 32;
constexpr double kOwedLayersMax = 4;
// Two sweeps may be this much of a pass too close, and one waits for at most this share of its
// time.
constexpr double kCloserTolerated = 0.005;
constexpr double kWaitingShareMax = 0.25;

// A part sends one run out of every stride, and then the runs that follow those. So it gives any
// outage its share, and takes as much from each column as from any other.
uint64_t stride_of(const SweepShape& shape) {
  return std::min(kStrideRuns * shape.run_bytes, kStrideLayersMax * shape.layer_bytes);
}

// The first offset in `part` that the order reaches from `at`.
uint64_t onward(uint64_t at, ByteRange part, const SweepShape& shape) {
  const uint64_t stride = stride_of(shape);
  const uint64_t run = shape.run_bytes;
  while (at < part.from || at >= part.to) {
    const uint64_t run_start = at - at % run;
    if (at < part.from && part.from < run_start + run) return part.from;
    const uint64_t phase = (run_start + (at >= part.to ? run : 0)) % stride;
    at = part.from - part.from % stride + phase;
    if (at + run <= part.from) at += stride;
  }
  return at;
}

// How much of `part` the order has before `at`, which lies in it.
uint64_t bytes_before(uint64_t at, ByteRange part, const SweepShape& shape) {
  const uint64_t run = shape.run_bytes;
  const auto rank = [&](uint64_t offset) {
    return std::pair(offset % stride_of(shape) / run, offset);
  };
  uint64_t bytes = 0;
  for (uint64_t start = part.from - part.from % run; start < part.to; start += run) {
    if (rank(start) > rank(at)) continue;
    bytes += part.within({start, start == at - at % run ? at : start + run}).size();
  }
  return bytes;
}

// How much of each part a pass sends. See kPassShare.
std::array<double, kSweepParts> paces_of(const SweepShape& shape) {
  return {1, 1, 1 - std::min(shape.mix_share, kLeftOutShare) / (1 - kBands.back().part)};
}

double fraction_of(double value) { return value - std::floor(value); }

}  // namespace

Sweep::Sweep(const Places& places, double head_start)
    : head_start_(places.front().offset == 0 ? head_start : 0) {
  std::ranges::transform(places, offsets_.begin(), &Place::offset);
  std::ranges::transform(places, owed_bytes_.begin(), &Place::owed_bytes);
}

Sweep::Places Sweep::places() const {
  Places places;
  for (size_t part = 0; part < kSweepParts; ++part) {
    places[part] = {offsets_[part], std::llround(owed_bytes_[part])};
  }
  return places;
}

ByteRange Sweep::next(const SweepShape& shape) {
  double skipped = std::exchange(head_start_, 0) * kPassShare * shape.bytes.size();
  while (skipped > 0) {
    begin_layer(shape);
    const uint64_t bytes = std::min<uint64_t>(rest_.size(), std::ceil(skipped));
    skipped -= bytes;
    sent_until(rest_.from + bytes);
  }
  if (rest_.empty() || !shape.bytes.covers(rest_) || shape.layer_bytes != shape_.layer_bytes) {
    begin_layer(shape);
  }
  return rest_;
}

void Sweep::begin_layer(const SweepShape& shape) {
  shape_ = shape;
  // A window of so few layers is all one part, since the share of each could not be kept.
  const bool is_whole = shape.bytes.size() < kStrideLayersMax * shape.layer_bytes;
  const auto start = [&](const Band& band) {
    return is_whole ? shape.bytes.from : shape.start_of(band);
  };
  const uint64_t youngest = start(kBands.front());
  const uint64_t young = start(kBands.back());
  parts_ = {{{youngest, shape.bytes.to}, {young, youngest}, {shape.bytes.from, young}}};
  std::ranges::transform(parts_, paces_of(shape), shares_.begin(), std::multiplies(),
                         &ByteRange::size);
  const double all = std::reduce(shares_.begin(), shares_.end());
  const double mean_owed = std::reduce(owed_bytes_.begin(), owed_bytes_.end()) / kSweepParts;
  const auto claim = [&](size_t part) {
    return std::pair(!parts_[part].empty(), owed_bytes_[part]);
  };
  for (size_t part = 0; part < kSweepParts; ++part) {
    shares_[part] /= all;
    // A debt from a larger window would hold the other parts up.
    const double owed_max = kOwedLayersMax * shape.layer_bytes;
    owed_bytes_[part] = std::clamp(owed_bytes_[part] - mean_owed, -owed_max, owed_max);
  }
  for (size_t part = 0; part < kSweepParts; ++part) {
    if (claim(part) > claim(part_)) part_ = part;
  }

  const uint64_t from = offsets_[part_] = onward(offsets_[part_], parts_[part_], shape);
  const uint64_t layer = from / shape.layer_bytes;
  rest_ = parts_[part_].within({from, (layer + 1) * shape.layer_bytes});
  riders_.begin_layer(rest_, shape);
}

void Sweep::sent_until(uint64_t end) {
  const uint64_t bytes = end - std::exchange(rest_.from, end);
  sent_bytes_ += bytes;
  spend(part_, static_cast<double>(bytes));
  const bool ends_run = end % shape_.run_bytes == 0;
  offsets_[part_] = end + (ends_run ? stride_of(shape_) - shape_.run_bytes : 0);
}

// Each part earns its share of the time that these bytes take, and one part pays for it.
void Sweep::spend(size_t part, double bytes) {
  for (size_t any = 0; any < kSweepParts; ++any) owed_bytes_[any] += shares_[any] * bytes;
  owed_bytes_[part] -= bytes;
}

// With what it is owed, a part's phase moves evenly, though its layers leave one by one.
std::optional<SweepPhase::Parts> Sweep::phase() const {
  if (shape_.bytes.empty()) return std::nullopt;
  SweepPhase::Parts phases{};
  for (size_t part = 0; part < kSweepParts; ++part) {
    const ByteRange bytes = parts_[part];
    if (bytes.empty()) continue;
    const uint64_t before = bytes_before(onward(offsets_[part], bytes, shape_), bytes, shape_);
    phases[part] = fraction_of((before + owed_bytes_[part]) / bytes.size());
  }
  return phases;
}

double Sweep::keep_clear_of(std::span<const SweepPhase::Parts> others) {
  const double waiting_max = kWaitingShareMax * std::exchange(sent_bytes_, 0);
  const std::optional<SweepPhase::Parts> own = phase();
  double waited = 0;
  for (size_t part = 0; own && part < kSweepParts; ++part) {
    double gap = 1;
    for (const SweepPhase::Parts& other : others) {
      gap = std::min(gap, fraction_of(other[part] - (*own)[part]));
    }
    const double lacking = paces_of(shape_)[part] / (1 + others.size()) - kCloserTolerated - gap;
    const double bytes =
        std::clamp(lacking * parts_[part].size(), 0.0, shares_[part] * waiting_max);
    spend(part, bytes);
    waited += bytes;
  }
  return waited;
}

}  // namespace weir
