#include "span/residuals.h"

#include <utility>

#include "base/vectorized.h"

namespace weir::codec {
namespace {

constexpr uint64_t kAllZero = 0;
constexpr uint64_t kMostlyZero = 1;
constexpr uint64_t kNarrow = 2;
constexpr uint64_t kWide = 3;               // plus the shift
constexpr uint64_t kInPieces = kWide + 64;  // each of which has one of the other shapes

constexpr size_t kPieceRows = 32;
// Shorter runs are sampled too thinly to tell whether pieces would pay.
constexpr size_t kLongRows = 256;

// Wide runs are shifted until their mean width is this, where the direct tokens resolve it well.
constexpr uint64_t kShiftedWidth = 3;
// A piece's mean is known less well, so its tokens must resolve more.
constexpr uint64_t kPieceShiftedWidth = 4;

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
  size_t neighbour_products = 0;  // of the widths

  // Whether the noise is wide, and its width wanders by more than a bit, as the covariance shows.
  bool wanders() const {
    if (2 * widths < 7 * count || 8 * nonzero < 7 * count) return false;
    return neighbour_products * count * count > (widths * widths + count * count) * (count - 1);
  }
};

// Of a sample, if the run is long. An odd stride does not fall in step with most periods.
Spread spread_of(std::span<const uint64_t> residuals) {
  const size_t stride = residuals.size() < kLongRows ? 1 : 7;
  Spread spread;
  size_t before = 0;
  for (size_t i = 0; i < residuals.size(); i += stride) {
    const auto nonzero = static_cast<size_t>(residuals[i] != 0);
    const size_t width = width_of(residuals[i] | 1) + nonzero - 1;
    ++spread.count;
    spread.nonzero += nonzero;
    spread.widths += width;
    spread.neighbour_products += width * std::exchange(before, width);
  }
  return spread;
}

template <class Visit>
void for_each_piece(size_t count, const Visit& visit) {
  for (size_t begin = 0; begin < count; begin += kPieceRows) {
    visit(begin, std::min(kPieceRows, count - begin));
  }
}

uint64_t shape_of(std::span<const uint64_t> residuals, Spread spread, uint64_t shifted_width) {
  const auto [count, nonzero, widths, products] = spread;
  if (nonzero == 0 && all_bits_of(residuals) == 0) return kAllZero;
  if (2 * nonzero < count) return kMostlyZero;
  if (widths < 2 * count) return kNarrow;
  // A shift would make each zero pay for bits that it does not have.
  if (8 * nonzero < 7 * count) return kWide;
  return kWide + std::max(widths / count + 1, shifted_width) - shifted_width;
}

void put_piece(ResidualStreams<NumberWriter>& out, uint64_t shape,
               std::span<const uint64_t> residuals) {
  if (shape >= kWide) {
    out.wide.put_all(residuals, shape - kWide);
  } else if (shape == kNarrow) {
    out.narrow.put_all(residuals, 0);
  } else if (shape == kMostlyZero) {
    put_spikes(out, residuals);
  }
}

void get_piece(ResidualStreams<NumberReader>& in, uint64_t shape, std::span<uint64_t> residuals) {
  if (shape >= kWide) {
    in.wide.get_all(residuals, (shape - kWide) % 64);
  } else if (shape == kNarrow) {
    in.narrow.get_all(residuals, 0);
  } else {
    std::ranges::fill(residuals, 0);
    if (shape == kMostlyZero) get_spikes(in, residuals);
  }
}

void skip_piece(ResidualStreams<NumberReader>& in, uint64_t shape, size_t count) {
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

}  // namespace

WEIR_VECTORIZED void put_residuals(ResidualStreams<NumberWriter>& out,
                                   std::span<const uint64_t> residuals) {
  const Spread spread = spread_of(residuals);
  uint64_t shape = 0;
  if (residuals.size() < kLongRows || !spread.wanders()) {
    shape = shape_of(residuals, spread, kShiftedWidth);
    out.shapes.put(shape);
    return put_piece(out, shape, residuals);
  }
  out.shapes.put(kInPieces);
  for_each_piece(residuals.size(), [&](size_t begin, size_t count) {
    const auto piece = residuals.subspan(begin, count);
    const uint64_t before =
        std::exchange(shape, shape_of(piece, spread_of(piece), kPieceShiftedWidth));
    out.shapes.put(difference(before, shape));
    put_piece(out, shape, piece);
  });
}

void get_residuals(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals) {
  if (const uint64_t shape = in.shapes.get(); shape != kInPieces) {
    return get_piece(in, shape, residuals);
  }
  uint64_t shape = 0;
  for_each_piece(residuals.size(), [&](size_t begin, size_t count) {
    shape = add_difference(shape, in.shapes.get());
    get_piece(in, shape, residuals.subspan(begin, count));
  });
}

void skip_residuals(ResidualStreams<NumberReader>& in, size_t count) {
  if (const uint64_t shape = in.shapes.get(); shape != kInPieces) {
    return skip_piece(in, shape, count);
  }
  uint64_t shape = 0;
  for_each_piece(count, [&](size_t /*begin*/, size_t size) {
    shape = add_difference(shape, in.shapes.get());
    skip_piece(in, shape, size);
  });
}

}  // namespace weir::codec
