#include "span/residuals.h"

namespace weir::codec {
namespace {

constexpr uint64_t kAllZero = 0;
constexpr uint64_t kMostlyZero = 1;
constexpr uint64_t kNarrow = 2;
constexpr uint64_t kWide = 3;  // plus the shift

// Wide runs are shifted until their mean width is this, where the direct tokens resolve it well.
constexpr unsigned kShiftedWidth = 3;

void put_spikes(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals) {
  size_t after_spike = 0;
  for (size_t i = 0; i < residuals.size(); ++i) {
    if (residuals[i] == 0) continue;
    out.gaps.put(i - after_spike);
    out.spikes.put(residuals[i] - 1);
    after_spike = i + 1;
  }
  out.gaps.put(residuals.size() - after_spike);
}

void get_spikes(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals) {
  for (uint64_t gap = in.gaps.get(); gap < residuals.size(); gap = in.gaps.get()) {
    residuals[gap] = in.spikes.get() + 1;
    residuals = residuals.subspan(gap + 1);
  }
}

}  // namespace

void put_residuals(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals) {
  size_t nonzero = 0;
  size_t widths = 0;
  for (const uint64_t residual : residuals) {
    nonzero += static_cast<size_t>(residual != 0);
    widths += width_of(residual | 1);
  }
  widths -= residuals.size() - nonzero;
  if (nonzero == 0) {
    out.shapes.put(kAllZero);
  } else if (2 * nonzero < residuals.size()) {
    out.shapes.put(kMostlyZero);
    put_spikes(out, residuals);
  } else if (widths < 2 * residuals.size()) {
    out.shapes.put(kNarrow);
    out.narrow.put_all(residuals, 0);
  } else {
    const auto mean_width = static_cast<unsigned>(widths / residuals.size());
    // A shift would make each zero pay for bits that it does not have.
    const bool many_zeros = 8 * nonzero < 7 * residuals.size();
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

}  // namespace weir::codec
