#include "link/send/live_feed.h"

namespace weir {
namespace {

// The store has let go of live spans that are sealed, so these are the sender's own memory.
constexpr uint64_t kSealedBytesMax = 48 << 20;

}  // namespace

void LiveFeed::add(SpanPtr span, bool sent) {
  const auto cut_span = std::make_shared<CutSpan>(std::move(span), plan_.live_shard_bytes_max, 0);
  for (uint32_t stripe = 0; stripe < cut_span->shape().stripes(); ++stripe) {
    const ShardOrder order{cut_span, stripe};
    (sent ? carousel_ : unsent_).push_back(order);
    (sent ? carousel_bytes_ : unsent_bytes_) += order.cost_bytes();
  }
}

void LiveFeed::expire(Position flown, Position sealed) {
  uint64_t sealed_bytes = 0;
  for (const ShardOrder& order : carousel_) {
    if (order.span->shape().range.last <= sealed) sealed_bytes += order.cost_bytes();
  }
  while (sealed_bytes > 0) {
    const ShardOrder& oldest = carousel_.front();
    if (oldest.span->shape().range.last > flown && sealed_bytes <= kSealedBytesMax) break;
    sealed_bytes -= oldest.cost_bytes();
    carousel_bytes_ -= oldest.cost_bytes();
    carousel_.pop_front();
    if (cursor_ > 0) --cursor_;
  }
}

void LiveFeed::earn(const Shares& shares, Duration elapsed) {
  echoes_ = shares.echoes;
  echo_credit_.earn(shares.echo, elapsed, 4 * plan_.tick);
  carousel_credit_.earn(shares.hiccup, elapsed, std::max(plan_.hiccup_turn / 2, 2 * plan_.tick));
}

std::vector<ShardOrder> LiveFeed::fill(FileRoom& room, LinkCredit& link) {
  std::vector<ShardOrder> orders;
  const auto repeat = [&](const ShardOrder& order, Credit& credit) {
    if (!link.any() || !credit.any() || !room.take(order.cost_bytes())) return false;
    credit.spend(order.cost_bytes());
    link.spend(order.cost_bytes());
    orders.push_back(order);
    return true;
  };

  while (!unsent_.empty() && link.rate.any() && room.take(unsent_.front().cost_bytes())) {
    orders.push_back(std::move(unsent_.front()));
    unsent_.pop_front();
    unsent_bytes_ -= orders.back().cost_bytes();
    link.spend(orders.back().cost_bytes());
  }
  earlier_files_.push_front(orders);

  for (const uint32_t age : std::span(kEchoes).first(echoes_)) {
    // Few files an hour and a tiny budget may make the last echoes too old to send.
    if (age >= earlier_files_.size() || age * plan_.tick > plan_.window(1)) continue;
    for (const ShardOrder& order : earlier_files_[age]) repeat(order, echo_credit_);
  }
  if (earlier_files_.size() > std::ranges::max(kEchoes)) earlier_files_.pop_back();

  for (size_t left = carousel_.size(); left > 0; --left, ++cursor_) {
    if (cursor_ >= carousel_.size()) cursor_ = 0;
    if (!repeat(carousel_[cursor_], carousel_credit_)) break;
  }
  for (const ShardOrder& order : earlier_files_.front()) {
    carousel_.push_back(order);
    carousel_bytes_ += order.cost_bytes();
  }
  return orders;
}

std::optional<Position> LiveFeed::unsent_after() const {
  if (unsent_.empty()) return std::nullopt;
  return unsent_.front().span->shape().range.after;
}

}  // namespace weir
