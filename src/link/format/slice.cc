#include "link/format/slice.h"

#include <bit>

#include "link/format/manifest.h"

namespace weir {
namespace {

constexpr uint64_t kOffsetMax = uint64_t{1} << 60;  // so that no sum overflows

}  // namespace

bool PlacedSpan::well_formed() const {
  return span.range.after < span.range.last && span.kind == SpanKind::sealed &&
         span.size_bytes > 0 && span.size_bytes <= kSpanBytesMax && offset < kOffsetMax;
}

LayerRange StreamColumn::layers_in(ByteRange bytes) const {
  if (bytes.empty()) return {};
  return {(bytes.from + layer_bytes - start - width) / layer_bytes,
          (bytes.to + layer_bytes - start - 1) / layer_bytes};
}

bool Slice::well_formed() const {
  if (extent.empty() || extent.to > kOffsetMax || spans.size() > kListedSpansMax ||
      !std::ranges::all_of(spans, &PlacedSpan::well_formed)) {
    return false;
  }
  if (!is_mix()) {
    return !is_thin() && spans.size() == 1 && spans[0].extent().covers(extent) &&
           extent.size() <= kShardBytesMax;
  }
  const auto& [layer_bytes, start, width] = column;
  const auto is_inside = [&](uint64_t layer) {
    const LayerRange all = column.layers_in(extent);
    return all.from <= layer && layer < all.to;
  };
  return std::has_single_bit(layer_bytes) && layer_bytes < kOffsetMax &&
         std::has_single_bit(width) && width <= kShardBytesMax && width <= layer_bytes &&
         start < layer_bytes && start % width == 0 && extent.size() / layer_bytes < kLayersMax &&
         layers.size() <= kThinLayersMax && std::ranges::all_of(layers, is_inside) &&
         std::ranges::adjacent_find(layers, std::greater_equal()) == layers.end();
}

// The finalizer of SplitMix64.
uint8_t factor_of(uint32_t seed, uint64_t layer) {
  uint64_t bits = (uint64_t{seed} << 32) + layer * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return 1 + (bits ^ bits >> 31) % 255;
}

}  // namespace weir
