#include "link/send/last_pass.h"

namespace weir {

void LastPass::take(const std::vector<SpanPtr>& window,
                    const std::function<Duration(const Span&)>& age_of, bool needed) {
  // Shards are ordered a few files before they leave, so they count only at the next call.
  sent_ = ordered_;
  if (carousel_) {
    ordered_ = std::max(ordered_, carousel_->resume_after());
    if (carousel_->finished()) carousel_.reset();
  }
  wanted_bytes_per_s_ = 0;
  if (window.empty() || (!needed && !carousel_)) return;

  Range due{std::max(ordered_, window.front()->header().after.position), {}};
  for (const SpanPtr& span : window) {
    const Duration age = age_of(*span);
    if (age < plan_.budget.outage) break;
    if (age >= plan_.window(1)) due.last = span->header().last.position;
    wanted_bytes_per_s_ += plan_.coded_bytes(span->size_bytes()) / to_seconds(plan_.last_chance());
  }
  if (due.last <= due.after) return;
  if (!carousel_) carousel_.emplace(store_, plan_, due, due.after.value);
  carousel_->skip_to(due.after);
  if (needed) carousel_->extend_to(due.last);
}

}  // namespace weir
