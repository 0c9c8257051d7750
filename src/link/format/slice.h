// The label of a sealed packet of the window code (docs/internals/formats/diode-file.md).
//
// Sealed spans lie back to back in a stream of bytes. Think of the stream as folded into layers of
// equal length. A plain slice is a run of one span's bytes. A mix is the sum of one column through
// all layers, or through a few, each layer times a factor of its own. These structs are tagged
// records.
#pragma once

#include <algorithm>
#include <vector>

#include "link/format/span_id.h"

namespace weir {

inline constexpr uint64_t kLayersMax = 1024;   // of one mix
inline constexpr size_t kListedSpansMax = 32;  // in one label
inline constexpr size_t kThinLayersMax = 8;

// The bytes of a stream or a span from `from` up to, but without, `to`.
struct ByteRange {
  uint64_t from = 0;
  uint64_t to = 0;

  bool empty() const { return to <= from; }
  uint64_t size() const { return empty() ? 0 : to - from; }
  bool covers(ByteRange other) const { return from <= other.from && other.to <= to; }
  ByteRange within(ByteRange other) const {
    return {std::max(from, other.from), std::min(to, other.to)};
  }
  auto operator<=>(const ByteRange&) const = default;
};

using LayerRange = ByteRange;  // the same for the numbers of layers

struct PlacedSpan {
  SpanId span;
  uint64_t offset = 0;

  ByteRange extent() const { return {offset, offset + span.size_bytes}; }
  bool well_formed() const;
  bool operator==(const PlacedSpan&) const = default;
};

// The same `width` bytes of every layer. Both sizes are powers of two, and `start` is a multiple of
// the width. So the columns of any two senders fit into each other.
struct StreamColumn {
  uint64_t layer_bytes = 0;
  uint64_t start = 0;
  uint32_t width = 0;

  // The column's bytes in one layer.
  ByteRange shard(uint64_t layer) const {
    return {layer * layer_bytes + start, layer * layer_bytes + start + width};
  }
  // The numbers of the layers whose shards overlap `bytes`.
  LayerRange layers_in(ByteRange bytes) const;
  auto operator<=>(const StreamColumn&) const = default;
};

struct Slice {
  uint32_t stream = 0;
  ByteRange extent;     // a mix takes all bytes outside it as zero
  StreamColumn column;  // all zero for a plain slice
  uint32_t seed = 0;
  // A plain slice lists its span. A mix has too many for that, so mixes take turns to list them.
  std::vector<PlacedSpan> spans;
  // A thin mix has only these layers, oldest first. Any other has all that its extent reaches.
  std::vector<uint64_t> layers;

  bool is_mix() const { return column.width > 0; }
  bool is_thin() const { return !layers.empty(); }
  uint32_t size_bytes() const { return is_mix() ? column.width : extent.size(); }
  // Of a plain slice.
  ByteRange in_its_span() const {
    return {extent.from - spans[0].offset, extent.to - spans[0].offset};
  }
  bool well_formed() const;
  bool operator==(const Slice&) const = default;
};

// What the mix with this seed multiplies a layer by. It is never zero.
uint8_t factor_of(uint32_t seed, uint64_t layer);

}  // namespace weir
