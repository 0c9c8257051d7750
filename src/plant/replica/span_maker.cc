#include "plant/replica/span_maker.h"

namespace weir {
namespace {

constexpr uint64_t kOfferBytesMax = uint64_t{16} << 20;

uint64_t memory_bytes_of(const ClosedTick& tick) {
  constexpr uint64_t kRowBytes = 21;
  uint64_t bytes = tick.rows.size() * kRowBytes;
  for (const std::string& text : tick.rows.texts) bytes += sizeof(std::string) + text.size();
  for (const NamedSeries& named : tick.contents.names) {
    bytes += sizeof named + bytes_of(SeriesView::of(named.name));
  }
  return bytes;
}

}  // namespace

struct SpanMaker::Made {
  Result<Encoded> encoded;
  bool copied = false;
  Status fault;  // of a span that was not taken
};

SpanMaker::SpanMaker(Runtime& runtime, PlantStore& store, Options options, Listener listener)
    : runtime_(runtime), store_(store), options_(options), listener_(std::move(listener)) {}

void SpanMaker::add(ClosedTick tick) {
  const Position last = tick.contents.header.last.position;
  waiting_bytes_ += memory_bytes_of(tick);
  awaiting_.emplace(last, Awaiting{std::move(tick), runtime_.now()});
  begin_all_that_can();
}

void SpanMaker::offer(Offer offer) {
  const Result<SpanPtr> span = Span::open(std::move(offer.span));
  if (!span.ok()) return;
  const Position last = (*span)->header().last.position;
  last_offer_ = last;
  if (last > last_begun_ && offer_bytes_ < kOfferBytesMax && !offers_.contains(last)) {
    offer_bytes_ += (*span)->size_bytes();
    offers_.emplace(last, Encoded{*span, std::move(offer.rewrites)});
  }
  begin_all_that_can();
}

void SpanMaker::expect_no_offers() {
  last_offer_.reset();
  begin_all_that_can();
}

// Offers are sent in order, so one that a later one has passed is lost.
void SpanMaker::begin_all_that_can() {
  const Position wanted = waiters_.empty() ? Position{} : waiters_.rbegin()->first;
  while (!awaiting_.empty()) {
    const auto& [last, oldest] = *awaiting_.begin();
    Encoded offered = take_offer(last);
    if (!offered.span && last_offer_ && last > *last_offer_ && last > wanted) {
      return patience_.set(oldest.since + kOfferPatience - runtime_.now(),
                           [this] { expect_no_offers(); });
    }
    begin(std::move(awaiting_.extract(awaiting_.begin()).mapped().tick), std::move(offered));
  }
  patience_.cancel();
}

SpanMaker::Encoded SpanMaker::take_offer(Position last) {
  while (!offers_.empty() && offers_.begin()->first <= last) {
    auto offer = offers_.extract(offers_.begin());
    offer_bytes_ -= offer.mapped().span->size_bytes();
    if (offer.key() == last) return std::move(offer.mapped());
  }
  return {};
}

Result<SpanMaker::Encoded> SpanMaker::encode(const ClosedTick& tick, bool proofreads) {
  Encoded encoded;
  WEIR_ASSIGN(encoded.span, encode_span(tick.contents, tick.rows));
  if (!proofreads) return encoded;
  WEIR_ASSIGN(encoded.rewrites, proofread(*encoded.span));
  return encoded;
}

SpanMaker::Made SpanMaker::make(const ClosedTick& tick, Encoded offered, bool proofreads) {
  Status fault;
  if (offered.span) {
    fault = check_encoding(*offered.span, offered.rewrites, tick.contents, tick.rows);
    if (fault.ok()) return {.encoded = std::move(offered), .copied = true};
    if (!absl::IsFailedPrecondition(fault) && !absl::IsDataLoss(fault)) fault = ok();
  }
  Result<Encoded> own = encode(tick, proofreads);
  if (!absl::IsDataLoss(own.status())) return {.encoded = std::move(own), .fault = fault};
  // A flipped bit is unlikely to strike twice.
  return {.encoded = encode(tick, proofreads), .fault = at("its own", own.status())};
}

void SpanMaker::begin(ClosedTick tick, Encoded offered) {
  const Position last = last_begun_ = tick.contents.header.last.position;
  const uint64_t held_bytes = memory_bytes_of(tick);
  // One lane keeps its caches warm; the others help only when it falls behind.
  const size_t lane = in_progress_.empty() ? 0 : ++ticks_begun_ % options_.lanes;
  in_progress_[last] = {};
  auto work = [tick = std::move(tick), offered = std::move(offered),
               proofreads = options_.has_peers]() mutable {
    return make(tick, std::move(offered), proofreads);
  };
  auto done = lifetime_.guard(
      [this, last, held_bytes](Made made) { finish(last, held_bytes, std::move(made)); });
  runtime_.offload(fmt::format("encode-{}", lane), std::move(work), std::move(done));
}

void SpanMaker::finish(Position last, uint64_t held_bytes, Made made) {
  const auto where = [last] { return fmt::format("the tick that ends at {}", last); };
  waiting_bytes_ -= held_bytes;
  if (made.copied) ++copied_spans_;
  if (!made.fault.ok()) listener_.disagreed(at(where(), made.fault));
  if (made.encoded.ok()) {
    in_progress_[last] = *std::move(made.encoded);
  } else {
    failure_ = at(where(), made.encoded.status());
  }
  while (!in_progress_.empty() && in_progress_.begin()->second.span) {
    auto [next, rewrites] = std::move(in_progress_.extract(in_progress_.begin()).mapped());
    open_seal_bytes_ += next->size_bytes();
    if (next->header().closes_seal()) {
      last_seal_ = next->header().last.position;
      last_seal_bytes_ = std::exchange(open_seal_bytes_, 0);
    }
    store_.append(next);
    listener_.appended(*next, {std::move(rewrites), *next->bytes()});
  }
  release_waiters();
  listener_.progressed();
}

void SpanMaker::abandon() {
  lifetime_.renew();
  patience_.cancel();
  awaiting_.clear();
  in_progress_.clear();
  offers_.clear();
  offer_bytes_ = 0;
  waiting_bytes_ = 0;
  open_seal_bytes_ = 0;
}

void SpanMaker::when_stored(Position position, Task task) {
  if (position <= store_.applied().position) return task();
  waiters_.emplace(position, std::move(task));
  begin_all_that_can();
}

void SpanMaker::release_waiters() {
  while (!waiters_.empty() && waiters_.begin()->first <= store_.applied().position) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

}  // namespace weir
