#include "link/send/carousel.h"

#include "base/wire.h"

namespace weir {
namespace {

constexpr size_t kFlyingSpansMax = 256;

}  // namespace

Carousel::Carousel(const Store& store, const Plan& plan, Range range, uint64_t seed)
    : store_(store), plan_(plan), seed_(seed), cursor_(range.after), window_(range) {}

void Carousel::hurry(Position last) {
  for (SpanPtr& span : store_.spans_after(last - 1, 1)) {
    const bool sealed = span->header().kind == SpanKind::sealed;
    if (sealed && flying_.size() < kFlyingSpansMax) admit(std::move(span), false);
  }
}

void Carousel::skip_to(Position position) {
  cursor_ = std::max(cursor_, position);
  std::erase_if(flying_,
                [&](const Flying& one) { return one.span->shape().range.last <= position; });
  std::erase_if(flights_, [&](const Flight& flight) {
    if (flight.span->shape().range.last > position) return false;
    if (flight.in_turn) bytes_to_go_ -= flight.shards_left * ShardOrder{flight.span}.cost_bytes();
    return true;
  });
}

void Carousel::earn(Duration elapsed) { credit_.earn(bytes_per_s_, elapsed, plan_.arrears_max()); }

std::optional<ShardOrder> Carousel::next(absl::FunctionRef<bool(const Span&)> wanted) {
  const double reach_bytes = bytes_per_s_ * to_seconds(plan_.spread) / 4;
  while (static_cast<double>(bytes_to_go_) < reach_bytes && flying_.size() < kFlyingSpansMax) {
    SpanPtr span = span_after(cursor_);
    if (!span) break;
    cursor_ = span->header().last.position;
    if (wanted(*span)) admit(std::move(span), true);
  }
  if (flights_.empty()) {
    credit_ = {};
    return std::nullopt;
  }
  Flight flight = std::move(flights_.front());
  flights_.pop_front();
  ShardOrder order{flight.span, flight.stripe, flight.next_shard};
  credit_.spend(order.cost_bytes());
  if (flight.in_turn) bytes_to_go_ -= order.cost_bytes();
  flight.next_shard = (flight.next_shard + 1) % flight.span->shards_per_stripe();
  if (--flight.shards_left > 0) {
    flights_.push_back(std::move(flight));
  } else {
    land(flight);
  }
  return order;
}

Position Carousel::resume_after() const {
  Position after = cursor_;
  // A hurried span flies among older ones.
  for (const Flying& flying : flying_) after = std::min(after, flying.span->shape().range.after);
  return after;
}

std::vector<PartlySent> Carousel::partly_sent() const {
  std::vector<PartlySent> spans;
  for (const Flying& flying : flying_) {
    uint32_t left = 0;
    for (const Flight& flight : flights_) {
      if (flight.span.get() == flying.span) left = std::max(left, flight.shards_left);
    }
    const SpanLabel& shape = flying.span->shape();
    spans.push_back({shape.range.last, shape.shard_bytes, flying.span->shards_per_stripe() - left});
  }
  std::ranges::copy_if(inherited_, std::back_inserter(spans),
                       [&](const PartlySent& part) { return part.span > cursor_; });
  return spans;
}

SpanPtr Carousel::span_after(Position position) const {
  const std::vector<SpanPtr> spans = store_.spans_after(std::max(position, window_.after), 1);
  if (spans.empty()) return nullptr;
  const SpanHeader& header = spans.front()->header();
  const bool inside = header.kind == SpanKind::sealed && header.last.position <= window_.last;
  return inside ? spans.front() : nullptr;
}

void Carousel::admit(SpanPtr span, bool in_turn) {
  const Range range = range_of(span->header());
  const uint32_t shard_bytes_max = plan_.sealed_shard_bytes_max;
  const SpanLabel shape = cut_of(SpanKind::sealed, span->size_bytes(), shard_bytes_max);
  const auto cut_span = std::make_shared<CutSpan>(std::move(span), shard_bytes_max,
                                                  plan_.one_pass_parity_shards[shape.data_shards]);
  const auto part = std::ranges::find(inherited_, range.last, &PartlySent::span);
  const bool goes_on = part != inherited_.end() && part->shard_bytes == shape.shard_bytes &&
                       part->rounds < cut_span->shards_per_stripe();
  const uint32_t sent = goes_on ? part->rounds : 0;
  const uint32_t shards = cut_span->shards_per_stripe() - sent;
  for (uint32_t stripe = 0; stripe < shape.stripes(); ++stripe) {
    // Stripes begin at different shards, so that few at a time have their parity in memory.
    const uint32_t first = checksum(wire::encode(range), seed_ + stripe) % shape.data_shards;
    const uint32_t next = (first + sent) % cut_span->shards_per_stripe();
    flights_.push_back({cut_span, stripe, next, shards, in_turn});
    if (in_turn) bytes_to_go_ += shards * ShardOrder{cut_span}.cost_bytes();
  }
  flying_.push_back({cut_span.get(), shape.stripes()});
}

void Carousel::land(const Flight& flight) {
  const auto span = std::ranges::find(flying_, flight.span.get(), &Flying::span);
  if (--span->stripes == 0) flying_.erase(span);
}

}  // namespace weir
