#include "plant/span_maker.h"

namespace weir {

SpanMaker::SpanMaker(Runtime& runtime, Store& store, size_t lanes, std::function<void()> progressed)
    : runtime_(runtime), store_(store), lanes_(lanes), progressed_(std::move(progressed)) {}

void SpanMaker::add(ClosedTick tick) {
  const Position last = tick.contents.header.last.position;
  const uint64_t row_count = tick.rows.size();
  // One lane keeps its caches warm; the others help only when it falls behind.
  const size_t lane = in_progress_.empty() ? 0 : ++ticks_added_ % lanes_;
  in_progress_[last] = nullptr;
  waiting_rows_ += row_count;
  runtime_.offload(
      fmt::format("encode-{}", lane),
      [tick = std::move(tick)] { return encode_span(tick.contents, tick.rows); },
      lifetime_.guard([this, last, row_count](Result<SpanPtr> span) {
        encoded(last, row_count, std::move(span));
      }));
}

void SpanMaker::encoded(Position last, uint64_t row_count, Result<SpanPtr> span) {
  waiting_rows_ -= row_count;
  if (span.ok()) {
    in_progress_[last] = *std::move(span);
  } else {
    failure_ = at(fmt::format("the tick that ends at {}", last), span.status());
  }
  while (!in_progress_.empty() && in_progress_.begin()->second) {
    const SpanPtr next = std::move(in_progress_.extract(in_progress_.begin()).mapped());
    open_seal_bytes_ = next->header().closes_seal() ? 0 : open_seal_bytes_ + next->size_bytes();
    if (next->header().closes_seal()) last_seal_ = next->header().last.position;
    store_.append(next);
  }
  release_waiters();
  progressed_();
}

void SpanMaker::abandon() {
  lifetime_.renew();
  in_progress_.clear();
  waiting_rows_ = 0;
  open_seal_bytes_ = 0;
}

void SpanMaker::when_stored(Position position, Task task) {
  if (position <= store_.applied().position) return task();
  waiters_.emplace(position, std::move(task));
}

void SpanMaker::release_waiters() {
  while (!waiters_.empty() && waiters_.begin()->first <= store_.applied().position) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

}  // namespace weir
