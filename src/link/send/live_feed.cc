#include "link/send/live_feed.h"

#include <ranges>

namespace weir {
namespace {

// The store has let go of live spans that are sealed, so these are the sender's own memory.
constexpr uint64_t kSealedBytesMax = 48 << 20;
// In files, of an echo that has waited for room.
constexpr uint32_t kEchoAgeMax = 2 * std::ranges::max(kEchoes);

}  // namespace

void LiveFeed::add(SpanPtr span, bool sent) {
  const auto cut_span = std::make_shared<CutSpan>(std::move(span), plan_.live_shard_bytes_max);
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
  echo_credit_.earn(shares.echo, elapsed, 3 * plan_.tick + std::max(elapsed, plan_.tick));
  carousel_credit_.earn(shares.hiccup, elapsed, std::max(plan_.hiccup_turn / 8, 2 * plan_.tick));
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

  earlier_files_.emplace_front();
  while (!unsent_.empty() && link.rate.any() && room.take(unsent_.front().cost_bytes())) {
    orders.push_back(std::move(unsent_.front()));
    unsent_.pop_front();
    unsent_bytes_ -= orders.back().cost_bytes();
    link.spend(orders.back().cost_bytes());
    earlier_files_.front().push_back({orders.back()});
  }

  echo([&](const ShardOrder& order) { return repeat(order, echo_credit_); });

  for (size_t left = carousel_.size(); left > 0; --left, ++cursor_) {
    if (cursor_ >= carousel_.size()) cursor_ = 0;
    if (!repeat(carousel_[cursor_], carousel_credit_)) break;
  }
  for (const Echoed& shard : earlier_files_.front()) {
    carousel_.push_back(shard.order);
    carousel_bytes_ += shard.order.cost_bytes();
  }
  return orders;
}

// The echoes of a burst of live data fall due together, and most find no room. So a shard's first
// echo waits for room, and goes before the further echoes of others.
void LiveFeed::echo(const std::function<bool(const ShardOrder&)>& send) {
  // Few files an hour and a tiny budget may make the last echoes too old to send.
  const size_t age_max = std::min<size_t>(kEchoAgeMax, plan_.window(1) / plan_.tick);
  earlier_files_.resize(std::min(earlier_files_.size(), age_max + 1));
  std::vector<const ShardOrder*> further;
  size_t first_age = earlier_files_.size();
  for (const size_t age : std::span(kEchoes).first(echoes_)) {
    if (age >= earlier_files_.size()) continue;
    first_age = std::min(first_age, age);
    for (const Echoed& shard : earlier_files_[age]) {
      if (shard.has_echo) further.push_back(&shard.order);
    }
  }
  for (size_t age = 1; age < earlier_files_.size(); ++age) {
    for (Echoed& shard : earlier_files_[age]) {
      shard.is_due |= age >= first_age;
      if (shard.is_due && !shard.has_echo) shard.has_echo = send(shard.order);
    }
  }
  for (const ShardOrder* order : further) send(*order);
}

std::optional<Position> LiveFeed::unsent_after() const {
  if (unsent_.empty()) return std::nullopt;
  return unsent_.front().span->shape().range.after;
}

}  // namespace weir
