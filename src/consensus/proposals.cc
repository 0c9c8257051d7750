#include "consensus/proposals.h"

#include <bit>

namespace weir::raft {
namespace {

// Repeats come after 4, 8, 16... ticks without progress, as a large payload may just be slow.
constexpr unsigned kRepeatTicksMin = 4;

}  // namespace

void Proposals::add(SharedBytes payload, Duration deadline, Done done) {
  waiting_bytes_ += sizeof(Waiting) + payload->size();
  waiting_.push_back({++newest_, std::move(payload), deadline, std::move(done)});
}

std::vector<Forward> Proposals::take_forwards() {
  std::vector<Forward> forwards;
  const size_t unsent = std::min<size_t>(newest_ - resume_, waiting_.size());
  for (size_t i = waiting_.size() - unsent; i < waiting_.size(); ++i) {
    forwards.push_back({{proposer_, waiting_[i].serial}, i == 0, waiting_[i].payload});
  }
  sent_ = resume_ = newest_;
  return forwards;
}

void Proposals::tick(Duration now, ProposalId taken) {
  while (!waiting_.empty() && waiting_.front().deadline <= now) {
    finish_oldest(unavailable("no quorum confirmed the write in time; it may yet be saved"));
  }
  if (taken.proposer == proposer_ && taken.serial > taken_) {
    taken_ = taken.serial;
    stalled_ticks_ = 0;
  }
  stalled_ticks_ = waiting_.empty() || taken_ >= sent_ ? 0 : stalled_ticks_ + 1;
  if (stalled_ticks_ >= kRepeatTicksMin && std::has_single_bit(stalled_ticks_)) resume_ = taken_;
}

void Proposals::applied(const EntryHead& head) {
  if (head.epoch != 0) sent_ = resume_ = taken_ = 0;
  if (head.proposal.proposer != proposer_) return;
  if (!waiting_.empty() && waiting_.front().serial == head.proposal.serial) {
    finish_oldest(head.point.position);
  }
}

void Proposals::abandon_sent() {
  while (!waiting_.empty() && waiting_.front().serial <= sent_) {
    finish_oldest(unavailable("this node fell behind; the write may yet be saved"));
  }
}

void Proposals::abandon_all(const Status& cause) {
  while (!waiting_.empty()) finish_oldest(cause);
}

void Proposals::finish_oldest(Result<Position> outcome) {
  Waiting oldest = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= sizeof(Waiting) + oldest.payload->size();
  oldest.done(std::move(outcome));
}

}  // namespace weir::raft
