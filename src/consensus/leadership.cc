#include "consensus/leadership.h"

#include <functional>

namespace weir::raft {
namespace {

constexpr int kUnreachableTicks = 20;
constexpr int kStuckTicksMax = 60;
// Longer than a proposal lives, so no write that could still succeed is given up.
constexpr int kStalledTicksMax = 100;
constexpr int kHandOverTicks = 20;
// A follower with a slow disk is always a little behind a busy log. It may vote if it has what was
// committed this long ago, which is as long as a working disk may take over one write.
constexpr size_t kCaughtUpTicks = 40;
// Only a heartbeat tells a follower how the other voters are.
constexpr int kHeartbeatsSkippedMax = 9;

// Sent to one follower and not yet on its disk: 64 ms of a gigabit link.
constexpr size_t kWindowBytes = size_t{8} << 20;
// A sync costs as much as handling 500 samples, and a disk does one at a time. So while a commit or
// one follower's sync is under way, further entries gather up to this size, and then share the
// next.
constexpr size_t kGatheredBytesMax = size_t{256} << 10;
// A round waits for company no longer than the last one took, and no longer than this.
constexpr Duration kLingerMax = 2ms;
// Two disks commit an entry, so one follower gets routine entries in batches, this many ticks
// apart.
constexpr int kHeldBackTicksMax = 4;
// It gets them at once if the other two have taken this long, which is about three usual commits.
constexpr Duration kHedgeAfter = 3ms;
// Appended, and not yet both committed and on this disk.
constexpr size_t kUnsettledBytesMax = 2 * kWindowBytes;
// Taken and not yet appended. Beyond it forwards are dropped, and their proposers repeat them.
constexpr size_t kPendingBytesMax = size_t{64} << 20;
constexpr size_t kKeptForFollowersBytesMax = size_t{64} << 20;

}  // namespace

bool Leadership::Follower::reachable() const { return silent_ticks < kUnreachableTicks; }

Leadership::Leadership(const Group& group, Tuning tuning, Opening opening, EntryLog& log,
                       Outbox& outbox)
    : group_(group),
      tuning_(tuning),
      opening_(std::move(opening)),
      log_(log),
      outbox_(outbox),
      announced_(log.last().position + 1 + opening_.announcements.size()) {
  may_widen_ = opening_.may_widen;
  committed_at_ticks_.push_front(log_.committed());
  for (const NodeName& name : group_.peers()) {
    Follower& follower = followers_[name] = {.sent = sendable_to(name)};
    send_append(name, follower, {});
  }
}

void Leadership::judge(const NodeName& name, Follower& follower) const {
  follower.fit = follower.fit && follower.reachable();
  follower.stopping = follower.stopping && follower.reachable();
  const auto is_within = [&](size_t ticks) {
    const size_t ago = std::min(ticks, committed_at_ticks_.size()) - 1;
    return follower.fit && !follower.stopping && follower.synced >= committed_at_ticks_[ago];
  };
  follower.caught_up = is_within(kCaughtUpTicks);
  follower.close = is_within(kHandOverTicks / 2);
  const bool moved = std::exchange(follower.synced_at_tick, follower.synced) < follower.synced;
  const bool stalled = !moved && follower.synced < sendable_to(name);
  follower.stalled_ticks = stalled ? follower.stalled_ticks + 1 : 0;
}

void Leadership::count_choking() {
  bool all_wait = !followers_.empty() && !membership().has_one_out();
  size_t landed_bytes = 0;
  for (auto& [name, follower] : followers_) {
    if (!group_.is_voter(name)) continue;
    all_wait = all_wait && follower.fit && follower.silent_ticks == 0 &&
               follower.flights.are_overtaken_by(follower.loyal_after);
    landed_bytes = std::max(landed_bytes, follower.flights.take_landed_bytes());
  }
  choked_ticks_ = std::max(0, choked_ticks_ + (all_wait ? 1 : -1) - ticks_to_carry(landed_bytes));
}

bool Leadership::is_choked() const {
  return !followers_.empty() && std::ranges::all_of(voting_followers(), [this](const auto& named) {
    return choked_ticks_ >= kStandsStillTicks + ticks_to_carry(named.second.flights.oldest_bytes());
  });
}

void Leadership::resign() {
  const auto received = [](const auto& named) { return named.second.agreed; };
  auto voters = voting_followers();
  send(std::ranges::max_element(voters, {}, received)->first, TakeOver{});
}

// If the path to one follower is bad, the other may have good ones to both. A leader that is merely
// busy drops forwards too.
void Leadership::leave_to_better_placed() {
  for (const auto& [name, follower] : voting_followers()) {
    for (const auto& [other_name, other] : voting_followers()) {
      if (hand_over_ || name == other_name) continue;
      const bool is_cut_off = other.hears_orphan && follower.silent_ticks >= kStandsStillTicks;
      if (is_cut_off || (follower.ill_served && follower.fit && pending_.empty())) {
        hand_over(other_name).IgnoreError();
      }
    }
  }
}

bool Leadership::has_answered_since_stop(const Follower& follower) const {
  return stop_heard_at_ && follower.loyal_after > stop_heard_at_;
}

// A stop does not hurry the vote on a silent peer: if that one came back, it could not stand in for
// the node that has stopped.
bool Leadership::should_vote_out(const Follower& peer, const Follower& other) const {
  if (!other.fit) return false;
  if (peer.silent_ticks * tuning_.tick >= tuning_.vote_out_after) return true;
  return has_answered_since_stop(other) && peer.stopping && other.close && !stopping_;
}

bool Leadership::has_prepared_stop() const {
  if (log_.point(log_.committed()).membership.stage == Stage::sealed) return true;
  if (!std::ranges::all_of(voting_followers(), [this](const auto& named) {
        return has_answered_since_stop(named.second);
      })) {
    return false;
  }
  // All three are there. Unless two that stay are fit to go on, it is no use waiting.
  const auto stays = [](const auto& named) { return named.second.close; };
  return std::ranges::count_if(voting_followers(), stays) + (stopping_ ? 0 : 1) < 2;
}

void Leadership::tick(bool disk_well, Condition own) {
  disk_well_ = disk_well;
  stopping_ = own.stopping;
  may_widen_ = own.may_widen;
  const bool any_stops = stopping_ || std::ranges::any_of(followers_, [](const auto& named) {
                           return named.second.stopping;
                         });
  stop_heard_at_ = any_stops ? stop_heard_at_.value_or(advanced_at_) : std::optional<Duration>();
  lets_voters_stop_ = any_stops && has_prepared_stop();
  count_choking();
  const Position committed_at_tick = committed_at_ticks_.front();
  const std::vector<VoterHealth> health = voters();
  for (auto& [name, follower] : followers_) {
    ++follower.silent_ticks;
    follower.resent_after.reset();
    follower.rests = false;
    judge(name, follower);
    const bool has_all_sent = follower.synced == follower.sent;
    const bool held_back = holds_back(name, follower);
    if (++follower.held_back_ticks >= kHeldBackTicksMax) follower.due = log_.last().position;
    // Entries that it has just confirmed, or will soon be sent, do a heartbeat's work.
    const bool in_touch = (std::exchange(follower.fed, false) || held_back) && has_all_sent;
    if (any_stops || ++follower.heartbeats_skipped > (in_touch ? kHeartbeatsSkippedMax : 0)) {
      follower.heartbeats_skipped = 0;
      const bool is_spared = group_.is_voter(name) ? lets_voters_stop_ : !membership().is_wide();
      send(name, Heartbeat{log_.committed(), taken_from(name), health, advanced_at_,
                           follower.stopping && is_spared});
    }
    // This queues behind the entries in flight, so it is rejected only if some were lost.
    if (!follower.streaming || follower.agreed < follower.sent) send_append(name, follower, {});
  }
  const size_t fit = std::ranges::count_if(
      health, [](const VoterHealth& voter) { return voter.fit && !voter.voted_out; });
  const bool stuck = fit < group_.quorum(membership()) && committed_at_tick == log_.committed();
  stuck_ticks_ = stuck ? stuck_ticks_ + 1 : 0;
  committed_at_ticks_.push_front(log_.committed());
  if (committed_at_ticks_.size() > kCaughtUpTicks) committed_at_ticks_.pop_back();

  if (hand_over_) hand_over_->told = false;
  if (hand_over_ && --hand_over_->ticks_left == 0) hand_over_.reset();
  if (!hand_over_ && (!disk_well || own.ailing || group_.is_log_node()))
    hand_over({}).IgnoreError();
  // The next leader would begin anew to count a peer's silence.
  const bool awaits_vote = !membership().has_one_out() &&
                           !std::ranges::all_of(voting_followers(), [](const auto& named) {
                             return named.second.reachable();
                           });
  for (const auto& [name, follower] : followers_) {
    if (!hand_over_ && stopping_ && !awaits_vote && has_answered_since_stop(follower))
      hand_over(name).IgnoreError();
  }
  leave_to_better_placed();
}

void Leadership::on(const NodeName& from, const Ack& ack) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || ack.agreed > log_.last().position || ack.synced > ack.agreed) {
    return;
  }
  Follower& follower = found->second;
  follower.silent_ticks = 0;
  follower.fit = ack.fit;
  follower.ailing = ack.ailing;
  follower.ill_served = ack.ill_served;
  follower.hears_orphan = ack.hears_orphan;
  follower.stopping = ack.stopping;
  follower.may_widen = ack.may_widen;
  follower.flights.land_through(ack.agreed);
  follower.loyal_after = ack.heartbeat;
  follower.agreed = ack.agreed;
  follower.synced = ack.synced;
  if (ack.agreed >= follower.sent) {
    follower.sent = ack.agreed;
    follower.streaming = true;
  }
}

void Leadership::on(const NodeName& from, const Reject& reject) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || reject.round != found->second.round) return;
  Follower& follower = found->second;
  const Point& hint = reject.hint;
  const Position shared =
      reject.committed ? hint.position : log_.newest_within(hint.position, hint.term).position;
  const Position retry = std::min(shared, sendable_to(from));
  ++follower.round;
  follower.rests = std::exchange(follower.resent_after, retry) == retry;
  follower.flights.clear();
  follower.streaming = false;
  if (std::exchange(follower.sent, retry) != retry) send_append(from, follower, {});
}

void Leadership::on(const NodeName& from, const Forward& forward) {
  if (group_.is_log_node()) return;
  uint64_t& newest = newest_serial_[forward.id.proposer];
  const bool next_in_order =
      forward.id.serial == newest + 1 || (forward.oldest && forward.id.serial > newest);
  if (next_in_order && pending_bytes_ < kPendingBytesMax) {
    newest = forward.id.serial;
    pending_bytes_ += sizeof forward + forward.payload->size();
    pending_.emplace_back(from, forward);
  }
  taken_[from] = {forward.id.proposer, newest};
}

Status Leadership::hand_over(const NodeName& successor) {
  const auto rank = [](const Follower& one) { return std::pair(!one.ailing, one.synced); };
  const NodeName* best = nullptr;
  for (const auto& [name, follower] : voting_followers()) {
    if (!follower.close || !group_.decides(name, membership())) continue;
    if ((follower.ailing && disk_well_ && !group_.is_log_node()) ||
        (!successor.empty() && name != successor))
      continue;
    if (best == nullptr || rank(follower) > rank(followers_.at(*best))) best = &name;
  }
  if (best == nullptr) return refused("no fit peer to hand the leadership to");
  hand_over_ = {.successor = *best, .ticks_left = kHandOverTicks};
  return ok();
}

void Leadership::advance(Clocks clocks) {
  advanced_at_ = clocks.now;
  advance_commit();
  append_pending(clocks);
  if (log_.committed() < log_.last().position && clocks.now >= round_.began + kHedgeAfter) {
    make_all_due();
  }
  for (auto& [name, follower] : followers_) replicate(name, follower);
  advance_hand_over();
}

void Leadership::append_pending(Clocks clocks) {
  if (!log_time_offset_) {
    log_time_offset_ = log_.last().log_time - clocks.now;
    append(clocks, {.point = {.membership = opening_.membership}, .epoch = opening_.epoch},
           share(""));
    for (std::string& payload : opening_.announcements) {
      append(clocks, {.point = {.membership = membership()}}, share(std::move(payload)));
    }
    for (auto& [name, follower] : followers_) follower.awaited = log_.last().position;
  }
  if (hand_over_) return;
  if (const std::optional<Membership> step = wanted_step()) {
    // New writes wait, or a busy log would never be wholly committed.
    if (log_.committed() < log_.last().position) return;
    append(clocks, {.point = {.membership = *step}}, share(""));
    make_all_due();
    if (wanted_step()) return;
  }
  if (awaits_company(clocks.now) || pending_.empty()) return;
  round_ = {.began = clocks.now, .size = pending_.size()};
  const Position settled = std::min(log_.committed(), log_.synced());
  while (!pending_.empty() &&
         log_.bytes_between(settled, log_.last().position) < kUnsettledBytesMax) {
    auto& [proposer, forward] = pending_.front();
    pending_bytes_ -= sizeof forward + forward.payload->size();
    // A pause after the clock was read does no harm: all that precedes this entry came before that.
    if (clocks.now < forward.expires_at &&
        (forward.once == 0 || appended_once_.insert(forward.once).second)) {
      append(clocks, {.point = {.membership = membership()}, .proposal = forward.id},
             std::move(forward.payload));
      if (followers_.contains(proposer)) {
        followers_[proposer].awaited = log_.last().position;
        if (group_.is_voter(proposer)) partner_ = proposer;
      }
      if (!forward.routine) make_all_due();
    }
    pending_.pop_front();
  }
}

bool Leadership::awaits_company(Duration now) {
  if (!gathers(pending_bytes_)) return false;
  if (log_.committed() < log_.last().position) return true;
  if (!round_.linger_until) {
    round_.linger_until = now + std::min(kLingerMax, now - round_.began);
    round_.expected = round_.size + pending_.size();
  }
  if (now >= *round_.linger_until) stop_lingering();
  return pending_.size() < round_.expected;
}

std::optional<Duration> Leadership::lingers_until() const {
  return pending_.empty() || round_.expected == 0 ? std::nullopt : round_.linger_until;
}

bool Leadership::gathers(size_t bytes) const {
  return bytes < std::min(kGatheredBytesMax, tuning_.append_bytes_max);
}

// The log node counts only while all four are well. So it never makes the group wait for longer
// than it takes to vote a node out.
std::optional<Membership> Leadership::wanted_step() const {
  if (group_.is_log_node()) return std::nullopt;
  const Stage stage = membership().stage;
  if (membership().is_wide() && should_narrow()) {
    return Membership{stage == Stage::wide ? Stage::all : Stage::wide};
  }
  if (stage == Stage::wide) return Membership{Stage::wide_sealed};
  if (stage == Stage::wide_sealed) return std::nullopt;
  if (stage == Stage::all && may_widen() && !should_narrow()) return Membership{Stage::wide};
  return wanted_step_among_voters();
}

bool Leadership::may_widen() const {
  return !stopping_ && std::ranges::all_of(followers_, [](const auto& named) {
    return named.second.close && named.second.reachable();
  });
}

bool Leadership::should_narrow() const {
  return group_.log_node.empty() || !may_widen_ ||
         std::ranges::any_of(followers_, [this](const auto& named) {
           const Follower& one = named.second;
           return !one.may_widen || one.stopping ||
                  std::max(one.silent_ticks, one.stalled_ticks) * tuning_.tick >=
                      tuning_.vote_out_after;
         });
}

std::optional<Membership> Leadership::wanted_step_among_voters() const {
  const std::vector<NodeName> peers = group_.other_voters();
  const Stage stage = membership().stage;
  for (size_t i = 0; i < peers.size(); ++i) {
    const uint8_t index = group_.index_of(peers[i]);
    if (stage != Stage::all && index != membership().out) continue;
    const Follower& peer = followers_.at(peers[i]);
    if (stage == Stage::sealed && peer.caught_up) return Membership{Stage::pair, index};
    if (stage == Stage::pair && peer.caught_up) return Membership{};
    if (stage != Stage::sealed && should_vote_out(peer, followers_.at(peers[1 - i]))) {
      return Membership{stage == Stage::all ? Stage::pair : Stage::sealed, index};
    }
  }
  return std::nullopt;
}

void Leadership::append(Clocks clocks, EntryHead head, SharedBytes payload) {
  head.point.position = log_.last().position + 1;
  head.point.term = opening_.term;
  head.point.log_time = clocks.now + *log_time_offset_;
  head.wall_ns = next_wall_ns(log_.last_wall_ns(), clocks.wall_ns);
  head.payload_bytes = payload->size();
  head.point.hash = running_hash(log_.last().hash, head, *payload);
  log_.append({head, std::move(payload)});
}

void Leadership::advance_commit() {
  std::vector<Position> synced{log_.synced()};
  for (const auto& [name, follower] : followers_) {
    if (group_.decides(name, membership())) synced.push_back(follower.synced);
  }
  std::ranges::sort(synced, std::greater());
  const Position held = synced.at(group_.quorum(membership()) - 1);
  // An earlier term's entry can still be overwritten, however many nodes hold it.
  if (held > log_.committed() && log_.point(held).term == opening_.term) log_.commit(held);
  if (log_.committed() < log_.last().position) return;
  if (followers_.contains(partner_) && followers_[partner_].synced >= log_.committed()) return;
  for (const auto& [name, follower] : voting_followers()) {
    if (follower.synced >= log_.committed()) partner_ = name;
  }
}

void Leadership::advance_hand_over() {
  if (!hand_over_ || hand_over_->told) return;
  if (followers_.at(hand_over_->successor).synced < log_.last().position) return;
  send(hand_over_->successor, TakeOver{});
  hand_over_->told = true;
}

// The gate of a pair does not ask the third node, so that one must hold nothing that could vanish.
Position Leadership::sendable_to(const NodeName& name) const {
  return group_.decides(name, membership()) ? log_.last().position : log_.committed();
}

bool Leadership::holds_back(const NodeName& name, const Follower& follower) const {
  const Position last = log_.last().position;
  return !partner_.empty() && name != partner_ && membership().stage == Stage::all && !hand_over_ &&
         follower.streaming && std::max(follower.due, follower.awaited) <= follower.sent &&
         follower.sent < last && gathers(log_.bytes_between(follower.sent, last));
}

void Leadership::make_all_due() {
  for (auto& [name, follower] : followers_) follower.due = log_.last().position;
}

std::optional<Duration> Leadership::hedges_at() const {
  const auto held_back = [this](const auto& one) { return holds_back(one.first, one.second); };
  if (log_.committed() == log_.last().position ||
      std::ranges::none_of(voting_followers(), held_back)) {
    return std::nullopt;
  }
  return round_.began + kHedgeAfter;
}

void Leadership::replicate(const NodeName& name, Follower& follower) {
  // A copy of a stopped node's disk may be all that a site is restored from, and must then stand.
  if (follower.stopping && !group_.decides(name, membership())) return;
  if (follower.sent < log_.base().position) follower.streaming = false;
  const Position limit = sendable_to(name);
  const bool waits =
      follower.rests || holds_back(name, follower) ||
      (follower.synced < follower.sent && gathers(log_.bytes_between(follower.sent, limit)));
  while (follower.streaming && !waits && follower.sent < limit &&
         log_.bytes_between(follower.synced, follower.sent) < kWindowBytes) {
    send_append(name, follower, log_.slice(follower.sent, limit, tuning_.append_bytes_max));
    follower.fed = true;
    follower.held_back_ticks = 0;
    follower.told = log_.committed();
  }
  // Other commits ride on the next append or heartbeat, which saves a third of the messages.
  if (follower.told < std::min(follower.awaited, log_.committed())) {
    follower.told = log_.committed();
    send(name, Commit{log_.committed()});
  }
}

void Leadership::send_append(const NodeName& name, Follower& follower, std::vector<Entry> entries) {
  const Position previous = std::max(follower.sent, log_.base().position);
  if (previous != follower.sent) follower.streaming = false;
  follower.sent = previous + entries.size();
  if (!entries.empty()) {
    follower.flights.add(follower.sent, log_.bytes_between(previous, follower.sent), advanced_at_);
  }
  send(name, Append{.round = follower.round,
                    .previous = log_.point(previous),
                    .previous_is_base = previous == log_.base().position,
                    .entries = std::move(entries),
                    .committed = log_.committed(),
                    .sent_after = advanced_at_,
                    .announced = announced_});
}

void Leadership::send(const NodeName& to, decltype(Message::body) body) {
  outbox_.push_back({to, {opening_.term, std::move(body)}});
}

bool Leadership::has_quorum() const {
  const size_t heard = std::ranges::count_if(followers_, [&](const auto& named) {
    return group_.decides(named.first, membership()) && named.second.reachable();
  });
  return 1 + heard >= group_.quorum(membership()) && stuck_ticks_ < kStuckTicksMax;
}

bool Leadership::is_in_the_way() const {
  return !followers_.empty() && !membership().has_one_out() &&
         std::ranges::all_of(voting_followers(), [](const auto& named) {
           return named.second.fit && named.second.stalled_ticks >= kStalledTicksMax;
         });
}

bool Leadership::confirmed_since(Duration time) const {
  const size_t loyal = std::ranges::count_if(followers_, [&](const auto& named) {
    return group_.decides(named.first, membership()) && named.second.loyal_after >= time;
  });
  return 1 + loyal >= group_.quorum(membership()) && !hand_over_;
}

ProposalId Leadership::taken_from(const NodeName& name) const {
  const auto found = taken_.find(name);
  return found == taken_.end() ? ProposalId() : found->second;
}

std::vector<VoterHealth> Leadership::voters() const {
  const Follower own{.synced = log_.synced(), .fit = disk_well_};
  std::vector<VoterHealth> health;
  std::vector<NodeName> names = group_.voters;
  if (!group_.log_node.empty()) names.push_back(group_.log_node);
  health.reserve(names.size());
  for (const NodeName& name : names) {
    const Follower& voter = name == group_.self ? own : followers_.at(name);
    health.push_back({.name = name,
                      .reachable = voter.reachable(),
                      .fit = voter.fit,
                      .voted_out = !group_.decides(name, membership()),
                      .synced = voter.synced,
                      .silent_for = voter.silent_ticks * tuning_.tick,
                      .stalled_for = voter.stalled_ticks * tuning_.tick});
  }
  return health;
}

Position Leadership::trim_limit(Position wanted) const {
  if (log_.bytes_between(log_.base().position, wanted) > kKeptForFollowersBytesMax) return wanted;
  for (const auto& [name, follower] : followers_) {
    // All or nothing, since each move of the base costs the disk two syncs.
    if (follower.reachable() && follower.synced < wanted) return log_.base().position;
  }
  return wanted;
}

}  // namespace weir::raft
