#include "link/send/sealed_feed.h"

#include <ranges>

namespace weir {
namespace {

// The youngest spans ride in most packets, so their parity is worth keeping. At 150,000 samples a
// second this is the last half hour, which gives more than half of all terms.
constexpr uint64_t kKeptParityBytes = 128 << 20;
constexpr Duration kRetryAfterMax = 10s;

}  // namespace

void SealedFeed::take(const std::vector<SpanPtr>& window, Duration now) {
  const Duration retry_after = std::min(plan_.turn, kRetryAfterMax);
  for (const SpanPtr& span : window) {
    const SpanHeader& header = span->header();
    const Position last = header.last.position;
    const auto known = cuts_.find(last);
    if (known == cuts_.end() && !cuts_.empty() && last < cuts_.rbegin()->first) continue;
    const Overlay::Sealed sealed{last, header.seals_after, header.last.log_time,
                                 span->size_bytes()};
    if (known == cuts_.end()) {
      logic_.add(sealed);
    } else if (const Cut& cut = known->second; cut.span->span() == span) {
      if (!cut.span->failed() || now - cut.made_at < retry_after) continue;
    }
    const uint32_t shard_bytes_max = plan_.sealed_shard_bytes_max;
    const SpanLabel shape = cut_of(SpanKind::sealed, sealed.size_bytes, shard_bytes_max);
    const uint32_t parity_shards = plan_.parity_shards[shape.data_shards];
    cuts_[last] = {std::make_shared<CutSpan>(span, shard_bytes_max, parity_shards), now};
  }

  uint64_t parity_bytes = 0;
  for (const Cut& cut : cuts_ | std::views::values | std::views::reverse) {
    parity_bytes += cut.span->parity_bytes();
    cut.span->keep_parity(parity_bytes <= kKeptParityBytes);
  }
}

void SealedFeed::expire(Position position) {
  cuts_.erase(cuts_.begin(), cuts_.upper_bound(position));
  logic_.expire(position);
}

PacketOrder SealedFeed::next() { return order_of(logic_.next()); }

PacketOrder SealedFeed::next_last_chance() {
  const std::optional<ShardName> shard = logic_.next_last_chance();
  PacketOrder order = shard ? order_of({*shard}) : PacketOrder();
  for (ShardOrder& term : order) term.out_of_turn = true;
  return order;
}

PacketOrder SealedFeed::order_of(const std::vector<ShardName>& terms) const {
  PacketOrder order;
  for (const auto& [last, stripe, shard] : terms) {
    const std::shared_ptr<CutSpan>& span = cuts_.at(last).span;
    // A repair may have brought another node's file, of another size.
    const bool exists = stripe < span->shape().stripes() && shard < span->shards_per_stripe();
    if (exists) order.push_back({span, stripe, shard});
  }
  return order;
}

}  // namespace weir
