#include "link/receive/slice_tally.h"

#include <ranges>

#include "link/receive/equations.h"

namespace weir {
namespace {

constexpr uint64_t kSpareMixes = 3;

}  // namespace

bool SliceTally::is_new(const Slice& slice, SpanFilter has) {
  Stream& stream = streams_[slice.stream];
  for (const PlacedSpan& placed : slice.spans) {
    const StreamMap::Listing listing = stream.map.list(placed);
    if (listing == StreamMap::Listing::contradicts) (stream = {}).map.list(placed);
    if (listing != StreamMap::Listing::old) ++entries_;
    const auto plain = plain_.find(placed.span);
    if (has(placed.span) ||
        (plain != plain_.end() && plain->second.size() == placed.span.size_bytes)) {
      stream.map.known.add(placed.extent());
    }
  }
  if (slice.is_mix())
    return has_unknown(slice.column, slice.extent, stream.map.known, slice.layers);
  const SpanId& span = slice.spans[0].span;
  return !has(span) && !(plain_.contains(span) && plain_.at(span).covers(slice.in_its_span()));
}

void SliceTally::count(const Slice& slice) {
  Stream& stream = streams_[slice.stream];
  ByteSet& known = stream.map.known;
  if (!slice.is_mix()) {
    plain_[slice.spans[0].span].add(slice.in_its_span());
    known.add(slice.extent);
    for (const StreamColumn& column : stream.thin | std::views::keys) {
      if (!column.layers_in(slice.extent).empty()) stream.peel(column);
    }
    return;
  }
  const StreamColumn& column = slice.column;
  if (slice.is_thin()) {
    entries_ += stream.thin[column].insert_or_assign(slice.layers.front(), slice).second ? 1 : 0;
    return stream.peel(column);
  }
  Mixes& mixes = stream.columns[column];
  const auto has_unknown_between = [&](uint64_t one, uint64_t other) {
    return has_unknown(column, {std::min(one, other), std::max(one, other)}, known);
  };
  if (mixes.count == 0 || has_unknown_between(mixes.extent.from, slice.extent.from) ||
      has_unknown_between(mixes.extent.to, slice.extent.to)) {
    mixes = {slice.extent};
  }
  ++mixes.count;
  stream.solve(column);
}

void SliceTally::Stream::peel(const StreamColumn& column) {
  const auto is_solved = [&](const auto& entry) {
    const Slice& slice = entry.second;
    if (unknown_layers(slice, map.known) > 1) return false;
    for (const uint64_t layer : slice.layers)
      map.known.add(column.shard(layer).within(slice.extent));
    return true;
  };
  while (std::erase_if(thin[column], is_solved) > 0) {
  }
}

void SliceTally::Stream::solve(const StreamColumn& column) {
  const auto [extent, count] = columns.at(column);
  std::set<uint64_t> unknown;
  for (const ByteRange& gap : map.known.gaps_in(extent)) {
    const LayerRange layers = column.layers_in(gap);
    for (uint64_t layer = layers.from; layer < layers.to; ++layer) unknown.insert(layer);
  }
  const auto helps = [&, mixed = extent](const auto& entry) {
    const Slice& slice = entry.second;
    return unknown.contains(entry.first) && std::ranges::all_of(slice.layers, [&](uint64_t layer) {
             return mixed.covers(column.shard(layer).within(slice.extent));
           });
  };
  if (count + std::ranges::count_if(thin[column], helps) < unknown.size() + kSpareMixes) return;
  for (const uint64_t layer : unknown) map.known.add(column.shard(layer).within(extent));
  columns.erase(column);
  peel(column);
}

std::set<SpanId> SliceTally::whole_spans() const {
  std::set<SpanId> whole;
  for (const auto& [span, bytes] : plain_) {
    if (bytes.size() == span.size_bytes) whole.insert(span);
  }
  for (const Stream& stream : streams_ | std::views::values) {
    const std::vector<PlacedSpan> spans = stream.map.spans_in();
    // A solver uses no mix before all of its spans have been listed.
    const bool is_listed = std::ranges::all_of(
        stream.map.listed().gaps_in({0, UINT64_MAX}),
        [&](ByteRange gap) { return stream.map.known.missing_in(gap) == gap.size(); });
    for (const PlacedSpan& placed : spans) {
      if (is_listed && stream.map.known.covers(placed.extent())) whole.insert(placed.span);
    }
  }
  return whole;
}

}  // namespace weir
