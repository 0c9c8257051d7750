#include "consensus/proposals.h"

#include <bit>

#include "consensus/epoch_id.h"

namespace weir::raft {
namespace {

// Repeats come after 4, 8, 16... ticks without progress, as a large payload may just be slow.
constexpr unsigned kRepeatTicksMin = 4;
// While writes keep coming, the count never begins anew. A mended path must not wait for long.
constexpr unsigned kRepeatTicksMax = 64;
constexpr unsigned kUnheardAfterTicks = 60;
// Long enough for a client to try the other follower too.
constexpr unsigned kUnheardForTicks = 200;

}  // namespace

void Proposals::add(SharedBytes payload, Duration expires_at, Duration deadline, Asker asker,
                    Done done) {
  waiting_bytes_ += sizeof(Waiting) + payload->size();
  waiting_.push_back(
      {++newest_, std::move(payload), expires_at, deadline, std::move(asker), std::move(done)});
}

std::vector<Forward> Proposals::take_forwards(
    absl::FunctionRef<Duration(Duration)> by_leaders_clock, Duration log_time_lead,
    uint64_t leadership) {
  // Either clock alone would also catch some that came just after that opening.
  const auto precedes_cold_epoch = [&](const Waiting& one) {
    const std::optional<Duration>& asked_at = one.asker.asked_at;
    return asked_at && *asked_at < cold_opening_applied_at_ &&
           by_leaders_clock(*asked_at) + log_time_lead < cold_opening_;
  };
  while (!waiting_.empty() && waiting_.front().serial > sent_ &&
         precedes_cold_epoch(waiting_.front())) {
    finish_oldest(
        unavailable("the request came while the site was starting, and nothing of it was saved"));
  }
  std::vector<Forward> forwards;
  const size_t unsent = std::min<size_t>(newest_ - resume_, waiting_.size());
  for (size_t i = waiting_.size() - unsent; i < waiting_.size(); ++i) {
    Waiting& next = waiting_[i];
    // It still goes, since a leader takes the serials in order.
    const std::optional<LogMoment>& ticket_end = next.asker.ticket_end;
    if (precedes_cold_epoch(next) || (next.asker.has_left && next.asker.has_left()) ||
        (ticket_end && ticket_end->leadership != leadership)) {
      next.expires_at_leader = Duration::min();
    }
    if (ticket_end && !next.expires_at_log_time) next.expires_at_log_time = ticket_end->log_time;
    if (!next.expires_at_leader) {
      const Duration by_own_clock = by_leaders_clock(next.expires_at) + log_time_lead;
      next.expires_at_log_time =
          std::min(next.expires_at_log_time.value_or(by_own_clock), by_own_clock);
      next.expires_at_leader = *next.expires_at_log_time - log_time_lead;
    }
    forwards.push_back({{proposer_, next.serial}, i == 0, next.payload, *next.expires_at_leader});
    forwards.back().once = next.asker.once;
  }
  sent_ = resume_ = newest_;
  return forwards;
}

void Proposals::tick(Duration now, ProposalId taken) {
  while (!waiting_.empty() && waiting_.front().deadline <= now) {
    have_waited_in_vain_ = true;
    failures_.note_failed(waiting_.front().payload->size(), now);
    finish_oldest(
        unavailable("no quorum confirmed the write in time; it may be saved nonetheless"));
  }
  while (!abandoned_.empty() && abandoned_.begin()->first <= now) {
    abandoned_.extract(abandoned_.begin()).mapped()();
  }
  if (taken.proposer == proposer_) note_taken(taken.serial);
  stalled_ticks_ = waiting_.empty() || taken_ >= sent_ ? 0 : stalled_ticks_ + 1;
  const bool is_due = std::has_single_bit(stalled_ticks_) || stalled_ticks_ % kRepeatTicksMax == 0;
  if (stalled_ticks_ >= kRepeatTicksMin && is_due) resume_ = taken_;
  if (unheard_ticks_left_ > 0) --unheard_ticks_left_;
  if (stalled_ticks_ >= kUnheardAfterTicks) unheard_ticks_left_ = kUnheardForTicks;
}

void Proposals::note_taken(uint64_t serial) {
  if (serial <= taken_) return;
  taken_ = serial;
  stalled_ticks_ = unheard_ticks_left_ = 0;
}

bool Proposals::has_forgotten(ProposalId id, std::string_view payload) const {
  if (id.proposer != proposer_) return false;
  if (id.serial > newest_) return true;
  return !waiting_.empty() && id.serial >= waiting_.front().serial &&
         *waiting_.at(id.serial - waiting_.front().serial).payload != payload;
}

void Proposals::applied(const EntryHead& head, Duration now) {
  // Nothing precedes the first entry, so no request can undo anything there.
  if (head.epoch != 0 && !is_warm_epoch(head.epoch) && head.point.position > Position{1}) {
    cold_opening_ = head.point.log_time;
    cold_opening_applied_at_ = now;
  }
  have_waited_in_vain_ = false;
  if (head.epoch != 0) {
    sent_ = resume_ = taken_ = unheard_ticks_left_ = 0;
    for (Waiting& waiting : waiting_) waiting.expires_at_leader.reset();
  }
  if (head.proposal.proposer != proposer_) return;
  note_taken(head.proposal.serial);
  while (!waiting_.empty() && waiting_.front().serial < head.proposal.serial) {
    finish_oldest(unavailable("the write waited too long, and nothing of it was saved"));
  }
  if (!waiting_.empty() && waiting_.front().serial == head.proposal.serial) {
    failures_.note_saved(waiting_.front().payload->size());
    finish_oldest(head.point.position);
  }
}

void Proposals::abandon_sent() {
  while (!waiting_.empty() && waiting_.front().serial <= sent_) {
    abandon_oldest(unavailable("this node fell behind; the write may be saved nonetheless"));
  }
}

void Proposals::abandon_all(const Status& cause) {
  while (!waiting_.empty()) abandon_oldest(cause);
}

void Proposals::start_over(uint64_t proposer) {
  abandon_all(unavailable("this node has stood still; the write may be saved nonetheless"));
  proposer_ = proposer;
}

Proposals::Waiting Proposals::take_oldest() {
  Waiting oldest = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= sizeof(Waiting) + oldest.payload->size();
  return oldest;
}

void Proposals::abandon_oldest(const Status& cause) {
  Waiting oldest = take_oldest();
  abandoned_.emplace(oldest.expires_at,
                     [cause, done = std::move(oldest.done)]() mutable { done(cause); });
}

void Proposals::finish_oldest(Result<Position> outcome) { take_oldest().done(std::move(outcome)); }

}  // namespace weir::raft
