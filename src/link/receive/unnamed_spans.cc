#include "link/receive/unnamed_spans.h"

#include <algorithm>

namespace weir {
namespace {

double length(Position after, Position last) {
  return static_cast<double>(last.value - after.value);
}

}  // namespace

double UnnamedSpans::positions_in_gaps(Range range) const {
  double positions = 0;
  for (auto gap = std::ranges::upper_bound(gaps_, range.after, {}, &Range::last);
       gap != gaps_.end() && gap->overlaps(range); ++gap) {
    positions += length(std::max(gap->after, range.after), std::min(gap->last, range.last));
  }
  return positions;
}

void UnnamedSpans::set_gaps(std::vector<Range> gaps) {
  if (gaps == gaps_) return;
  if (gaps.empty()) *this = {};
  gaps_ = std::move(gaps);
  std::erase_if(named_, [&](Range range) { return positions_in_gaps(range) == 0; });
}

void UnnamedSpans::name(const SpanId& span) {
  if (positions_in_gaps(span.range) == 0 || !named_.insert(span.range).second) return;
  named_bytes_ += static_cast<double>(span.size_bytes);
  named_positions_ += length(span.range.after, span.range.last);
}

uint64_t UnnamedSpans::bytes() const {
  if (named_positions_ == 0) return 0;
  double positions = 0;
  for (const Range& gap : gaps_) positions += length(gap.after, gap.last);
  for (const Range& range : named_) positions -= positions_in_gaps(range);
  return static_cast<uint64_t>(std::clamp(positions * named_bytes_ / named_positions_, 0.0, 1e18));
}

}  // namespace weir
