#include "link/receive/missing_shards.h"

#include <algorithm>

namespace weir {

void MissingShards::note(const PacketLabel& packet, IsMissing is_missing) {
  const Term* oldest = nullptr;
  for (const Term& term : packet.terms) {
    if (!is_missing(term.span.range)) continue;
    spans_[term.span.range].size_bytes = term.span.size_bytes;
    if (oldest == nullptr || term < *oldest) oldest = &term;
  }
  if (oldest == nullptr) return;
  NamedSpan& span = spans_.at(oldest->span.range);
  std::bitset<kShardsMax>& stripe = span.heard[oldest->stripe];
  if (stripe[oldest->shard] || stripe.count() >= oldest->span.data_shards) return;
  stripe.set(oldest->shard);
  span.heard_bytes += oldest->span.shard_bytes;
}

void MissingShards::retain(IsMissing is_missing) {
  std::erase_if(spans_, [&](const auto& span) { return !is_missing(span.first); });
}

std::optional<uint64_t> MissingShards::bytes_in(std::span<const Range> gaps) const {
  const auto length = [](Position after, Position last) {
    return static_cast<double>(last.value - after.value);
  };
  double unnamed_positions = 0;
  for (const Range& gap : gaps) unnamed_positions += length(gap.after, gap.last);
  double named_positions = 0;
  uint64_t named_bytes = 0;
  uint64_t unheard_bytes = 0;
  for (const auto& [range, span] : spans_) {
    auto gap = std::ranges::upper_bound(gaps, range.after, {}, &Range::last);
    if (gap == gaps.end() || !gap->overlaps(range)) continue;
    for (; gap != gaps.end() && gap->overlaps(range); ++gap) {
      unnamed_positions -=
          length(std::max(gap->after, range.after), std::min(gap->last, range.last));
    }
    named_positions += length(range.after, range.last);
    named_bytes += span.size_bytes;
    unheard_bytes += span.size_bytes - std::min(span.size_bytes, span.heard_bytes);
  }
  if (named_bytes == 0) return std::nullopt;
  const double unnamed_bytes =
      unnamed_positions * static_cast<double>(named_bytes) / named_positions;
  return unheard_bytes + static_cast<uint64_t>(std::clamp(unnamed_bytes, 0.0, 1e18));
}

}  // namespace weir
