#include "link/send/tail_feed.h"

namespace weir {

void TailFeed::move(Duration oldest, Position window_after) {
  after_ = std::min(std::max(after_, store_.floor().position), window_after);
  const Position sealed = store_.sealed().position;
  demand_ = {};
  for (const SpanPtr& span : store_.spans_after(after_)) {
    const Boundary& last = span->header().last;
    if (last.position > sealed) break;
    if (last.log_time < oldest && last.position <= window_after) {
      after_ = last.position;
    } else {
      demand_.bytes += static_cast<double>(span->size_bytes());
      ++demand_.spans;
    }
  }
  if (after_ == window_after) demand_ = {};
  // A block must not keep files on the disk that the store has dropped. Nor does the rate allow for
  // spans that have left the tail, so a back-fill among those would hold up all the others.
  if (pass_.holds_any_before(store_.floor().position) || pass_.is_mostly_before(after_))
    pass_.go_on_after(pass_.sent());
}

std::optional<SliceOrder> TailFeed::next(bool may_mix) {
  if (pass_.is_between_blocks() && (pass_.sent() < after_ || pass_.finished()))
    pass_.go_on_after(after_);
  // It ends with the block that has reached the newest span, or it might follow the seals for ever.
  if (pass_.is_between_blocks()) pass_.extend_to(store_.sealed().position);
  return pass_.next(may_mix);
}

}  // namespace weir
