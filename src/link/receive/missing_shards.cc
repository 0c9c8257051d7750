#include "link/receive/missing_shards.h"

#include <algorithm>

namespace weir {
namespace {

double length(Position after, Position last) {
  return static_cast<double>(last.value - after.value);
}

// How many of the range's positions lie in `gaps`.
double overlap(Range range, std::span<const Range> gaps) {
  double positions = 0;
  for (auto gap = std::ranges::upper_bound(gaps, range.after, {}, &Range::last);
       gap != gaps.end() && gap->overlaps(range); ++gap) {
    positions += length(std::max(gap->after, range.after), std::min(gap->last, range.last));
  }
  return positions;
}

}  // namespace

void MissingShards::name(Range range, uint64_t size_bytes) {
  const auto [span, is_new] = spans_.try_emplace(range);
  span->second.size_bytes = size_bytes;
  if (!is_new) return;
  named_bytes_ += static_cast<double>(size_bytes);
  named_positions_ += length(range.after, range.last);
}

void MissingShards::note(const PacketLabel& packet, IsMissing is_missing) {
  if (packet.slice) {
    for (const auto& [span, offset] : packet.slice->spans) {
      if (is_missing(span.range)) name(span.range, span.size_bytes);
    }
  }
  const Term* oldest = nullptr;
  for (const Term& term : packet.terms) {
    if (!is_missing(term.span.range)) continue;
    name(term.span.range, term.span.size_bytes);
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
  std::optional<uint64_t> unheard_bytes;
  for (const auto& [range, span] : spans_) {
    if (overlap(range, gaps) == 0) continue;
    unheard_bytes =
        unheard_bytes.value_or(0) + span.size_bytes - std::min(span.size_bytes, span.heard_bytes);
  }
  if (!unheard_bytes) return std::nullopt;
  return *unheard_bytes + unnamed_bytes_in(gaps);
}

uint64_t MissingShards::unnamed_bytes_in(std::span<const Range> gaps) const {
  if (named_positions_ == 0) return 0;
  double positions = 0;
  for (const Range& gap : gaps) positions += length(gap.after, gap.last);
  for (const auto& [range, span] : spans_) positions -= overlap(range, gaps);
  return static_cast<uint64_t>(std::clamp(positions * named_bytes_ / named_positions_, 0.0, 1e18));
}

}  // namespace weir
