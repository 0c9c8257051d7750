#include "link/receive/stream_map.h"

#include <ranges>

namespace weir {
namespace {

// Spans that touch in the history touch in the stream.
bool may_precede(const PlacedSpan& earlier, const PlacedSpan& later) {
  if (earlier.span.range.last == later.span.range.after) return earlier.extent().to == later.offset;
  return earlier.span.range.last < later.span.range.after && earlier.extent().to <= later.offset;
}

}  // namespace

StreamMap::Listing StreamMap::list(const PlacedSpan& placed) {
  const auto next = spans_.upper_bound(placed.offset);
  if (next != spans_.end() && next->second == placed) return Listing::old;
  if ((next != spans_.end() && !may_precede(placed, next->second)) ||
      (next != spans_.begin() && !may_precede(std::prev(next)->second, placed))) {
    return Listing::contradicts;
  }
  spans_.emplace_hint(next, placed.extent().to, placed);
  offsets_.emplace(placed.span, placed.offset);
  listed_.add(placed.extent());
  return Listing::added;
}

std::optional<uint64_t> StreamMap::offset_of(const SpanId& span) const {
  const auto found = offsets_.find(span);
  return found == offsets_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<PlacedSpan> StreamMap::spans_in(ByteRange bytes) const {
  std::vector<PlacedSpan> spans;
  for (auto next = spans_.upper_bound(bytes.from);
       next != spans_.end() && next->second.offset < bytes.to; ++next) {
    spans.push_back(next->second);
  }
  return spans;
}

void StreamMap::forget_before(uint64_t offset) {
  if (spans_.empty() || spans_.begin()->first > offset) return;
  for (; !spans_.empty() && spans_.begin()->first <= offset; spans_.erase(spans_.begin())) {
    offsets_.erase(spans_.begin()->second.span);
  }
  listed_ = {};
  for (const PlacedSpan& placed : spans_ | std::views::values) listed_.add(placed.extent());
}

}  // namespace weir
