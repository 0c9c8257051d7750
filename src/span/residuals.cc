#include "span/residuals.h"

#include <utility>

namespace weir::codec {
namespace {

constexpr uint64_t kAllZero = 0;
constexpr uint64_t kMostlyZero = 1;
constexpr uint64_t kNarrow = 2;
constexpr uint64_t kWide = 3;  // plus the shift

// Wide runs are shifted until their mean width is this, where the direct tokens resolve it well.
constexpr unsigned kShiftedWidth = 3;

void put_spikes(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals) {
  Scratch places;
  Scratch spikes;
  size_t count = 0;
  for (size_t i = 0; i < residuals.size(); ++i) {
    places[count] = i;
    count += static_cast<size_t>(residuals[i] != 0);
  }
  size_t after_spike = 0;
  for (size_t i = 0; i < count; ++i) {
    spikes[i] = residuals[places[i]] - 1;
    places[i] -= std::exchange(after_spike, places[i] + 1);
  }
  out.spike_counts.put(count - 1);
  out.gaps.put_all(places.first(count), 0);
  out.spikes.put_all(spikes.first(count), 0);
}

size_t get_spike_count(ResidualStreams<NumberReader>& in) {
  return in.spike_counts.get() % kBlockRowsMax + 1;
}

void get_spikes(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals) {
  Scratch gaps;
  Scratch spikes;
  const size_t count = get_spike_count(in);
  in.gaps.get_all(gaps.first(count), 0);
  in.spikes.get_all(spikes.first(count), 0);
  size_t place = 0;
  for (size_t i = 0; i < count; ++i) {
    place += gaps[i];
    if (place >= residuals.size()) {
      in.gaps.fail();
      return;
    }
    residuals[place++] = spikes[i] + 1;
  }
}

struct Spread {
  size_t count = 0;
  size_t nonzero = 0;
  size_t widths = 0;
};

// Of a sample, if the run is long. An odd stride does not fall in step with most periods.
Spread spread_of(std::span<const uint64_t> residuals) {
  const size_t stride = residuals.size() < 256 ? 1 : 7;
  Spread spread;
  for (size_t i = 0; i < residuals.size(); i += stride) {
    ++spread.count;
    spread.nonzero += static_cast<size_t>(residuals[i] != 0);
    spread.widths += width_of(residuals[i] | 1);
  }
  spread.widths -= spread.count - spread.nonzero;
  return spread;
}

}  // namespace

void put_residuals(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals) {
  const auto [count, nonzero, widths] = spread_of(residuals);
  if (nonzero == 0 && all_bits_of(residuals) == 0) {
    out.shapes.put(kAllZero);
  } else if (2 * nonzero < count) {
    out.shapes.put(kMostlyZero);
    put_spikes(out, residuals);
  } else if (widths < 2 * count) {
    out.shapes.put(kNarrow);
    out.narrow.put_all(residuals, 0);
  } else {
    const auto mean_width = static_cast<unsigned>(widths / count);
    // A shift would make each zero pay for bits that it does not have.
    const bool many_zeros = 8 * nonzero < 7 * count;
    const unsigned shift = many_zeros ? 0 : std::max(mean_width + 1, kShiftedWidth) - kShiftedWidth;
    out.shapes.put(kWide + shift);
    out.wide.put_all(residuals, shift);
  }
}

void get_residuals(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals) {
  const uint64_t shape = in.shapes.get();
  if (shape >= kWide) {
    in.wide.get_all(residuals, (shape - kWide) % 64);
  } else if (shape == kNarrow) {
    in.narrow.get_all(residuals, 0);
  } else {
    std::ranges::fill(residuals, 0);
    if (shape == kMostlyZero) get_spikes(in, residuals);
  }
}

void skip_residuals(ResidualStreams<NumberReader>& in, size_t count) {
  const uint64_t shape = in.shapes.get();
  if (shape >= kWide) {
    in.wide.skip(count, (shape - kWide) % 64);
  } else if (shape == kNarrow) {
    in.narrow.skip(count, 0);
  } else if (shape == kMostlyZero) {
    const size_t spikes = get_spike_count(in);
    in.gaps.skip(spikes, 0);
    in.spikes.skip(spikes, 0);
  }
}

}  // namespace weir::codec
