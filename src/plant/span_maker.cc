#include "plant/span_maker.h"

#include "span/copy_check.h"

namespace weir {
namespace {

// The largest usual tick takes the leader about 30 ms.
constexpr Duration kOfferPatience = 500ms;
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
  Result<SpanPtr> span;
  std::optional<Status> check;  // of the offer, if there was one
};

SpanMaker::SpanMaker(Runtime& runtime, PlantStore& store, size_t lanes, Listener listener)
    : runtime_(runtime), store_(store), lanes_(lanes), listener_(std::move(listener)) {}

void SpanMaker::add(ClosedTick tick) {
  const Position last = tick.contents.header.last.position;
  waiting_bytes_ += memory_bytes_of(tick);
  awaiting_.emplace(last, std::move(tick));
  begin_all_that_can();
  if (awaiting_.empty()) return;
  runtime_.after(kOfferPatience, lifetime_.guard([this, last] {
    if (awaiting_.contains(last)) expect_no_offers();
  }));
}

void SpanMaker::offer(SpanPtr span) {
  const Position last = span->header().last.position;
  last_offer_ = last;
  if (last > last_begun_ && offer_bytes_ < kOfferBytesMax && !offers_.contains(last)) {
    offer_bytes_ += span->size_bytes();
    offers_.emplace(last, std::move(span));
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
    const Position last = awaiting_.begin()->first;
    SpanPtr offered = take_offer(last);
    if (!offered && last_offer_ && last > *last_offer_ && last > wanted) return;
    begin(std::move(awaiting_.extract(last).mapped()), std::move(offered));
  }
}

SpanPtr SpanMaker::take_offer(Position last) {
  while (!offers_.empty() && offers_.begin()->first <= last) {
    auto offer = offers_.extract(offers_.begin());
    offer_bytes_ -= offer.mapped()->size_bytes();
    if (offer.key() == last) return std::move(offer.mapped());
  }
  return nullptr;
}

void SpanMaker::begin(ClosedTick tick, SpanPtr offered) {
  const Position last = last_begun_ = tick.contents.header.last.position;
  const uint64_t held_bytes = memory_bytes_of(tick);
  // One lane keeps its caches warm; the others help only when it falls behind.
  const size_t lane = in_progress_.empty() ? 0 : ++ticks_begun_ % lanes_;
  in_progress_[last] = nullptr;
  runtime_.offload(
      fmt::format("encode-{}", lane),
      [tick = std::move(tick), offered = std::move(offered)]() -> Made {
        std::optional<Status> check;
        if (offered) check = check_encoding(*offered, tick.contents, tick.rows);
        return {check == ok() ? offered : encode_span(tick.contents, tick.rows), check};
      },
      lifetime_.guard(
          [this, last, held_bytes](Made made) { finish(last, held_bytes, std::move(made)); }));
}

void SpanMaker::finish(Position last, uint64_t held_bytes, Made made) {
  const auto where = [last] { return fmt::format("the tick that ends at {}", last); };
  waiting_bytes_ -= held_bytes;
  if (made.check == ok()) {
    ++copied_spans_;
  } else if (made.check &&
             (absl::IsFailedPrecondition(*made.check) || absl::IsDataLoss(*made.check))) {
    listener_.disagreed(at(where(), *made.check));
  }
  if (made.span.ok()) {
    in_progress_[last] = *std::move(made.span);
  } else {
    failure_ = at(where(), made.span.status());
  }
  while (!in_progress_.empty() && in_progress_.begin()->second) {
    const SpanPtr next = std::move(in_progress_.extract(in_progress_.begin()).mapped());
    open_seal_bytes_ += next->size_bytes();
    if (next->header().closes_seal()) {
      last_seal_ = next->header().last.position;
      last_seal_bytes_ = std::exchange(open_seal_bytes_, 0);
    }
    store_.append(next);
    listener_.appended(*next);
  }
  release_waiters();
  listener_.progressed();
}

void SpanMaker::abandon() {
  lifetime_.renew();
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
