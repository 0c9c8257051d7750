#include "office/lineage/span_tree.h"

#include <algorithm>

#include "store/read/snapshot_parts.h"

namespace weir::office {

Result<std::vector<Boundary>> TreeSpan::boundaries(const storage::PoolFolder& pool) const {
  if (!file) return storage::all_boundaries(stored);
  WEIR_ASSIGN(const std::vector<SpanPtr> spans, pool.open(*file));
  const auto found = std::ranges::find(
      spans, last, [](const SpanPtr& span) { return span->header().last.landmark(); });
  if (found == spans.end()) return corrupt("{} has changed", pool.path_of(*file));
  return storage::all_boundaries({.span = *found});
}

std::optional<Descent> TreeSpan::descent() const {
  if (!file) return Descent{.lineage = stored.header().lineage, .head = stored.header().last};
  if (lineage == 0) return std::nullopt;
  return Descent{.lineage = lineage, .head = {last.position, last.hash, log_time, wall_ns}};
}

void SpanTree::add(TreeSpan span) {
  starts_.insert(span.after);
  spans_.emplace(span.last, std::move(span));
}

bool SpanTree::is_held(const Landmark& last) const {
  const auto [begin, end] = spans_.equal_range(last);
  return std::any_of(begin, end, [](const auto& entry) { return entry.second.is_held; });
}

Landmarks SpanTree::proved_by(Landmarks landmarks) const {
  for (auto next = spans_.rbegin(); next != spans_.rend(); ++next) {
    if (landmarks.contains(next->first)) landmarks.insert(next->second.after);
  }
  return landmarks;
}

Landmarks SpanTree::continuing(const Landmarks& starts) const {
  Landmarks ends;
  for (const auto& [last, span] : spans_) {
    if (starts.contains(span.after) || ends.contains(span.after)) ends.insert(last);
  }
  return ends;
}

std::vector<Range> SpanTree::ranges_of(const Landmarks& proved) const {
  std::vector<Range> ranges;
  for (const auto& [last, span] : spans_) {
    if (proved.contains(last)) ranges.push_back(span.range());
  }
  return joined(std::move(ranges));
}

std::vector<Range> joined(std::vector<Range> ranges) {
  std::ranges::sort(ranges);
  std::vector<Range> runs;
  for (const Range& range : ranges) {
    if (runs.empty() || runs.back().last < range.after) runs.push_back(range);
    runs.back().last = std::max(runs.back().last, range.last);
  }
  return runs;
}

}  // namespace weir::office
