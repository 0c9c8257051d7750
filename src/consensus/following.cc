// The core's part as a follower. Every message here is from the leader of this term.
#include "consensus/core.h"

namespace weir::raft {
namespace {

bool intact(const Append& append) {
  const Point* previous = &append.previous;
  for (const Entry& entry : append.entries) {
    if (!follows(*previous, entry.head, *entry.payload)) return false;
    previous = &entry.head.point;
  }
  return true;
}

}  // namespace

void Core::follow(const NodeName& leader) {
  if (leader_ != leader) forget_leader();
  leader_ = leader;
  leader_silent_ticks_ = 0;
  failed_elections_ = 0;
  refusers_.clear();
  reset_election_timer();
}

void Core::on(const NodeName& from, Append& append) {
  if (!intact(append)) return;
  follow(from);
  announced_ = append.announced;
  heartbeat_ = std::max(heartbeat_, std::optional(append.sent_after));
  if (!log_.holds(append.previous.mark())) return reject(append);
  wanted_base_.reset();
  for (Entry& entry : append.entries) {
    if (log_.holds(entry.head.point.mark())) continue;
    if (entry.position() <= log_.committed()) {
      diverged_ = true;
      return;
    }
    if (entry.position() <= log_.last().position) log_.truncate_from(entry.position());
    log_.append(std::move(entry));
  }
  agreed_ = std::max(agreed_, append.previous.position + append.entries.size());
  // Otherwise the sync brings the acknowledgement.
  if (append.entries.empty() || log_.synced() >= agreed_) ack_due_ = true;
  on(from, Commit{append.committed});
}

void Core::reject(const Append& append) {
  const Point& previous = append.previous;
  // Terms never fall along a log, so an earlier entry of a later term is of another history.
  if (previous.position < log_.base().position && previous.term <= log_.base().term) {
    send(leader_, Reject{append.round, log_.point(log_.committed()), true});
  } else if (previous.position <= log_.committed()) {
    diverged_ = true;
  } else if (append.previous_is_base) {
    wanted_base_ = previous;
  } else {
    send(leader_, Reject{append.round, log_.newest_within(previous.position - 1, previous.term)});
  }
}

void Core::on(const NodeName& from, Heartbeat& heartbeat) {
  on(from, Commit{heartbeat.committed});
  taken_ = heartbeat.taken;
  may_stop_ = heartbeat.may_stop;
  heartbeat_ = std::max(heartbeat_, std::optional(heartbeat.sent_after));
  voters_ = std::move(heartbeat.voters);
  ack_due_ = true;
}

void Core::on(const NodeName& from, const Commit& commit) {
  follow(from);
  leader_committed_ = std::max(leader_committed_, commit.committed);
  log_.commit(std::min({leader_committed_, agreed_, log_.last().position}));
}

void Core::on(const NodeName& /*from*/, const TakeOver& /*take_over*/) {
  if (may_stand()) stand(false, true);
}

void Core::acknowledge() {
  send(leader_, Ack{.agreed = agreed_,
                    .synced = std::min(agreed_, log_.synced()),
                    .fit = gate_.is_open() && disk_well(),
                    .heartbeat = heartbeat_,
                    .ailing = condition_.ailing,
                    .ill_served = condition_.ill_served,
                    .hears_orphan = ticks_ < hears_orphan_until_tick_,
                    .stopping = condition_.stopping,
                    .may_widen = condition_.may_widen});
}

}  // namespace weir::raft
