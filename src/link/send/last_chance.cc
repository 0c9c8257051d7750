#include "link/send/last_chance.h"

#include "base/hash.h"

namespace weir {

void LastChance::add(Position span, uint32_t stripes, uint32_t stripe_shards, Duration left,
                     Duration length) {
  uint64_t draw = checksum({}, span.value);
  for (uint32_t stripe = 0; stripe < stripes; ++stripe) {
    for (uint32_t shard = 0; shard < stripe_shards; ++shard) {
      for (uint32_t number = 0; number < kLastChanceCopies; ++number) {
        const Duration before_leaving(checksum({}, ++draw) % length.count());
        if (before_leaving > left) continue;
        waiting_.push({sending_time_ + left - before_leaving, {span, stripe, shard}, number});
      }
    }
  }
}

std::optional<ShardName> LastChance::next() {
  while (!waiting_.empty() && waiting_.top().due <= sending_time_) {
    const Copy copy = waiting_.top();
    waiting_.pop();
    if (copy.number < copies_ && copy.shard.span > expired_) return copy.shard;
  }
  return std::nullopt;
}

}  // namespace weir
