#include "link/send/ladder.h"

namespace weir {

Ladder::Ladder(const Store& store, const Plan& plan, const std::vector<Position>& cursors,
               const std::vector<std::vector<PartlySent>>& partly_sent)
    : plan_(plan), has_begun_(cursors.size() == plan.rungs.size()) {
  for (size_t rung = 0; rung < plan.rungs.size(); ++rung) {
    const Position after = has_begun_ ? cursors[rung] : Position{};
    rungs_.emplace_back(store, plan, Range{after, after}, rung);
    if (has_begun_ && rung < partly_sent.size()) rungs_.back().go_on_from(partly_sent[rung]);
  }
}

bool Ladder::carries(size_t rung, const Span& span) const {
  if (form_ == LadderForm::plain) return rung == kOutageRung;
  return form_ == LadderForm::whole || (span.header().seals_after + rung) % 2 == 0;
}

void Ladder::take(const std::vector<SpanPtr>& window, const AgeOf& age_of, bool needed) {
  wanted_bytes_per_s_ = 0;
  lateness_ = {};
  if (window.empty()) return;
  const Duration horizon = plan_.last_chance();
  for (size_t rung = 0; rung < rungs_.size(); ++rung) {
    Carousel& carousel = rungs_[rung];
    const Duration due = plan_.rungs[rung];
    // A rung that is far behind leaves its spans to the next older one. But a backlog's spans all
    // fall due at once, and the oldest rungs work those off if the link has room.
    const bool is_last_resort = rung == 0 || (rung == kOutageRung && keeps_up_);
    Duration too_old = is_last_resort ? Duration::max() : plan_.rungs[rung - 1];
    if (!needed || !has_begun_) too_old = std::min(too_old, due + std::min(due, horizon) / 2);

    carousel.skip_to(window.front()->header().after.position);
    const Position sent = carousel.resume_after();
    double bytes = 0;
    for (const SpanPtr& span : window) {
      const Position last = span->header().last.position;
      if (last <= sent) continue;
      const Duration age = age_of(*span);
      if (age < due - horizon) break;
      if (age >= too_old) {
        carousel.skip_to(last);
        continue;
      }
      if (age >= due) carousel.extend_to(last);
      if (!carries(rung, *span)) continue;
      lateness_ = std::max(lateness_, age - due);
      bytes += static_cast<double>(plan_.coded_bytes(span->size_bytes()));
    }
    wanted_bytes_per_s_ = std::max(wanted_bytes_per_s_, bytes / to_seconds(horizon));
  }
  has_begun_ = true;
}

Position Ladder::done_through() const {
  if (!has_begun_ || !keeps_up_) return Position{UINT64_MAX};
  return std::min(rungs_[0].resume_after(), rungs_[kOutageRung].resume_after());
}

void Ladder::set_pace(LadderForm form, double bytes_per_s, bool keeps_up) {
  keeps_up_ = keeps_up;
  form_ = form;
  bytes_per_s_ = bytes_per_s;
  for (Carousel& carousel : rungs_) carousel.set_rate(bytes_per_s);
}

PacketOrder Ladder::next() {
  PacketOrder order;
  for (size_t rung = 0; rung < rungs_.size(); ++rung) {
    std::optional<ShardOrder> shard =
        rungs_[rung].next([&](const Span& span) { return carries(rung, span); });
    // Two rungs meet at one span only if the younger is far behind.
    const auto is_same = [&](const ShardOrder& term) {
      return term.span->shape().range == shard->span->shape().range;
    };
    if (shard && std::ranges::none_of(order, is_same)) order.push_back(*std::move(shard));
  }
  if (order.empty()) {
    credit_ = {};
  } else {
    credit_.spend(cost_bytes(order));
  }
  return order;
}

std::vector<Position> Ladder::cursors() const {
  std::vector<Position> cursors;
  if (!has_begun_) return cursors;
  for (const Carousel& carousel : rungs_) cursors.push_back(carousel.resume_after());
  return cursors;
}

std::vector<std::vector<PartlySent>> Ladder::partly_sent() const {
  std::vector<std::vector<PartlySent>> rungs;
  rungs.reserve(rungs_.size());
  for (const Carousel& carousel : rungs_) rungs.push_back(carousel.partly_sent());
  return rungs;
}

}  // namespace weir
