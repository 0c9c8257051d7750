// The core's part in choosing a leader. Time is counted in ticks, not read from a clock, so a node
// that was itself starved of the processor does not blame its leader for the silence.
#include "consensus/core.h"
#include "consensus/epoch_id.h"

namespace weir::raft {
namespace {

constexpr int kElectionTicksMin = 8;
// Narrow, since two that try at once settle it between them.
constexpr int kElectionTicksSpread = 2;
constexpr int kTrialTicksMin = 2;
constexpr int kTrialTicksSpread = 3;
constexpr int kOrphanTicks = 2 * (kTrialTicksMin + kTrialTicksSpread);
constexpr int kBackOffMax = 8;
constexpr int kQuietTicksMax = 4;
// The log node leads only to pass on entries that no voter which runs has, so the voters go first.
constexpr int kLogNodeLateTicks = 4;

}  // namespace

void Core::tick_election() {
  leader_silent_ticks_ = std::min(leader_silent_ticks_ + 1, kLoyaltyTicks);
  const bool storing_term = stored_.term != term_ && disk_well();
  if (storing_term || --election_ticks_left_ > 0) return;
  // A candidate votes for itself. Just after a restart, a lease may still rest on this node.
  if (leader_silent_ticks_ < kLoyaltyTicks) return;
  if (campaign_ && !campaign_->trial) ++failed_elections_;
  // On a slow path, the answer to one trial comes during the next.
  const auto id = campaign_ && campaign_->trial ? std::optional(campaign_->id) : std::nullopt;
  forget_leader();
  election_ticks_left_ = kTrialTicksMin + static_cast<int>(random_() % kTrialTicksSpread);
  if (may_stand()) stand(true, false, id);
}

int Core::quiet_ticks() const {
  const bool hears_leader = !leads() && !leader_.empty() && leader_silent_ticks_ <= kQuietTicksMax;
  return hears_leader ? std::clamp(election_ticks_left_, 1, kQuietTicksMax) : 1;
}

void Core::reset_election_timer() {
  election_ticks_left_ = kElectionTicksMin + static_cast<int>(random_() % kElectionTicksSpread);
  if (group_.is_log_node()) election_ticks_left_ += 2 * kLogNodeLateTicks;
}

bool Core::may_stand() const {
  // Under `wide`, a gate may not have asked this node for its term.
  if (group_.is_log_node() && electorate().stage != Stage::wide_sealed) return false;
  return gate_.is_open() && disk_well() && group_.decides(group_.self, electorate()) &&
         ticks_ >= stands_from_tick_;
}

Membership Core::electorate() const { return overridden_ ? Membership() : log_.last().membership; }

void Core::stand(bool trial, bool handed_over, std::optional<uint64_t> id) {
  if (!trial) {
    enter_term(term_ + 1);
    vote_ = group_.self;
    reset_election_timer();
    // A voter's disk may be too slow for the usual timeout.
    election_ticks_left_ *= std::min(1 + failed_elections_, kBackOffMax);
  }
  campaign_ = {.id = id.value_or(random_()), .trial = trial, .supporters = {group_.self}};
  for (const NodeName& peer : group_.peers()) {
    send(peer,
         VoteRequest{campaign_->id, trial, log_.last(), handed_over, refusers_.erase(peer) > 0});
  }
  count_votes();
}

void Core::count_votes() {
  if (!campaign_ || campaign_->supporters.size() < group_.quorum(electorate())) return;
  if (campaign_->trial) return stand(false);
  if (stored_.term != term_) return;
  const bool warm = has_served_ && !campaign_->has_fresh_supporter;
  campaign_->tidings.add(tidings());
  Announcement announcement = herald_.announce(campaign_->tidings, log_.last().log_time);
  campaign_.reset();
  failed_elections_ = 0;
  wanted_base_.reset();
  leader_ = group_.self;
  leader_silent_ticks_ = kLoyaltyTicks;
  const uint64_t epoch = epoch_id(random_(), warm || announcement.precedes_old_requests);
  leadership_.emplace(group_, tuning_,
                      Leadership::Opening{term_, epoch, electorate(), condition_.may_widen,
                                          std::move(announcement.payloads)},
                      log_, outbox_);
}

void Core::on(const NodeName& from, Term term, const VoteRequest& request) {
  const bool worthy = term == term_ && request.last.rank() >= log_.last().rank() &&
                      (gate_.is_open() || request.last.rank() >= gate_.floor().rank());
  // The last leader's lease rests on this, whatever later term this node has heard of since.
  const bool loyal = leads() || leader_silent_ticks_ < kLoyaltyTicks;
  if (request.trial) {
    if (loyal && request.hears_you) hears_orphan_until_tick_ = ticks_ + kOrphanTicks;
    const bool granted = worthy && !loyal && !write_failed_;
    // Of two that try at once, one gives way, or they would split the vote.
    const bool outranked = request.last.rank() > log_.last().rank() || from < group_.self;
    if (granted && outranked && campaign_ && campaign_->trial) campaign_.reset();
    // The other has lost the leader too, and cannot win, so this one need wait no longer.
    if (!worthy && !loyal && !campaign_) {
      election_ticks_left_ =
          std::min(election_ticks_left_, group_.is_log_node() ? kLogNodeLateTicks : 1);
    }
    return send(from, VoteReply{request.campaign, granted});
  }
  if (!worthy || (loyal && !request.handed_over) || (!vote_.empty() && vote_ != from)) {
    return send(from, VoteReply{request.campaign, false});
  }
  vote_ = from;
  campaign_.reset();
  reset_election_timer();
  Outbox& queue = stored_.term == term_ ? outbox_ : unsynced_votes_;
  queue.push_back({from, {term_, VoteReply{request.campaign, true, !has_served_, tidings()}}});
}

void Core::on(const NodeName& from, const VoteReply& reply) {
  if (!campaign_ || reply.campaign != campaign_->id) return;
  if (!reply.granted) {
    refusers_.insert(from);
    return;
  }
  if (group_.decides(from, electorate())) campaign_->supporters.insert(from);
  if (reply.is_fresh) campaign_->has_fresh_supporter = true;
  campaign_->tidings.add(reply.tidings);
  count_votes();
}

}  // namespace weir::raft
