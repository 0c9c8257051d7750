#include "consensus/core.h"

namespace weir::raft {
namespace {

constexpr int kAskAgainTicks = 10;
constexpr int kWriteRetryTicks = 10;
constexpr int kWriteStalledTicks = 40;
// A leader that could commit nothing has the longest log, and would win again.
constexpr int kStandAsideTicks = 60;
// If all paths are narrow, each node resigns once, and then one stays.
constexpr int kResignAgainTicks = 1200;
// The silent peer may know terms that the others do not. Should it return after an override, the
// history made without it must outrank its own.
constexpr uint64_t kOverrideTermJump = 1000;

}  // namespace

Core::Core(Group group, Tuning tuning, const Stored& stored, uint64_t seed, Herald& herald)
    : group_(std::move(group)),
      tuning_(tuning),
      herald_(herald),
      random_(seed),
      log_(stored.base, stored.heads),
      gate_(group_, random_()),
      was_cut_(stored.was_cut),
      began_with_proposal_(stored.has_proposal()),
      confirmed_(group_.voters.size()),
      term_(std::max(stored.term, log_.last().term)),
      vote_(group_.self),
      stored_{stored.term, stored.base.position} {
  // A first try comes early: where a leader exists, a trial disturbs nothing.
  election_ticks_left_ = 1 + static_cast<int>(random_() % 4);
  if (group_.is_log_node()) reset_election_timer();
  probe();
  judge_gate();
  if (group_.voters.size() == 1 && may_stand()) stand(false);
}

void Core::tick() {
  ++ticks_;
  if (ticks_ % kAskAgainTicks == 0 && !gate_.is_open()) gate_.ask_again(random_());
  probe();
  note_confirmed();
  if (!leads()) return tick_election();
  if (leadership_->is_in_the_way() || (leadership_->is_choked() && ticks_ >= resigns_from_tick_)) {
    leadership_->resign();
    stands_from_tick_ = ticks_ + kStandAsideTicks;
    resigns_from_tick_ = ticks_ + kResignAgainTicks;
  } else if (leadership_->has_quorum()) {
    return leadership_->tick(disk_well(), condition_);
  }
  forget_leader();
  reset_election_timer();
}

BootGate::Kin Core::kin_of(const Message& message) const {
  if (lineage_ == 0 || message.lineage == 0) return BootGate::Kin::unknown;
  return message.lineage == lineage_ ? BootGate::Kin::same : BootGate::Kin::other;
}

void Core::probe() {
  for (const NodeName& peer : gate_.unheard()) send(peer, Probe{gate_.nonce()});
}

ProbeReply Core::answer(uint64_t nonce) const {
  return {.nonce = nonce,
          .last = log_.last(),
          .leads = leads(),
          .whole = gate_.is_open() || (!was_cut_ && log_.last().position > Position{}),
          .tidings = tidings(),
          .has_history = began_with_proposal_ || log_.committed() > Position{},
          .base_time = log_.base().log_time,
          .confirmed = confirmed_};
}

Tidings Core::tidings() const {
  Tidings all{herald_.notices()};
  all.add(heard_at_gate_);
  return all;
}

void Core::note_confirmed() {
  for (const VoterHealth& voter : voters()) {
    if (!group_.is_voter(voter.name)) continue;
    Position& confirmed = confirmed_[group_.index_of(voter.name)];
    confirmed = std::max(confirmed, std::min(voter.synced, log_.committed()));
  }
}

void Core::receive(const NodeName& from, Message message) {
  if (!group_.is_member(from)) return;
  if (const auto* probe = std::get_if<Probe>(&message.body)) {
    return send(from, answer(probe->nonce));
  }
  if (const auto* reply = std::get_if<ProbeReply>(&message.body)) {
    // Its lease may rest on an answer that this node gave just before it restarted.
    if (reply->leads) leader_silent_ticks_ = 0;
    gate_.hear(from, reply->nonce,
               {message.term, reply->last, kin_of(message), message.lineage, *reply});
    diverged_ = diverged_ || gate_.is_outvoted();
    return judge_gate();
  }
  // Even an acknowledgement could help a deposed leader that this node has forgotten deposing.
  if (!gate_.heard()) return;

  if (message.term > term_) enter_term(message.term);
  if (const auto* request = std::get_if<VoteRequest>(&message.body)) {
    return on(from, message.term, *request);
  }
  if (message.term < term_) {
    if (std::holds_alternative<Heartbeat>(message.body)) send(from, Ack{});  // tells it the term
    return;
  }
  std::visit(
      [&]<class Body>(Body& body) {
        if constexpr (std::is_same_v<Body, VoteReply>) {
          on(from, body);
        } else if constexpr (requires { leadership_->on(from, body); }) {
          if (leads()) leadership_->on(from, body);
        } else if constexpr (requires { this->on(from, body); }) {
          if (!leads()) on(from, body);
        }
      },
      message.body);
}

void Core::set_wary(bool wary) {
  gate_.set_wary(wary);
  if (!gate_.heard()) judge_gate();
}

void Core::judge_gate() {
  const bool had_heard = gate_.heard();
  const ProbeReply own = had_heard ? ProbeReply() : answer(0);
  const bool base_stored = log_.synced() >= log_.base().position;
  gate_.judge(base_stored ? log_.point(log_.synced()) : Point(), overridden_);
  if (had_heard || !gate_.heard()) return;
  const Tidings heard = group_.voters.size() > 1 ? gate_.tidings(own) : Tidings();
  if (heard.after_loss && gate_.check_again(random_())) return probe();
  heard_at_gate_.add(heard);
  term_ = std::max(term_, gate_.highest_term()) + (overridden_ ? kOverrideTermJump : 0);
  // The leader of that term may have been elected without them.
  if (!tidings().is_empty()) term_ = term_ + 1;
}

void Core::enter_term(Term term) {
  if (leads() || stands()) reset_election_timer();
  forget_leader();
  term_ = term;
  vote_.clear();
  unsynced_votes_.clear();
}

void Core::forget_leader() {
  leadership_.reset();
  campaign_.reset();
  leader_.clear();
  voters_.clear();
  agreed_ = leader_committed_ = Position();
  taken_ = {};
  heartbeat_.reset();
  condition_.ill_served = may_stop_ = false;
}

void Core::written(bool succeeded) {
  const Header header = writing_.value();
  writing_.reset();
  write_failed_ = !succeeded;
  if (!succeeded) return;
  stored_ = header;
  log_.finish_write();
  ack_due_ = true;
  judge_gate();
  if (stored_.term != term_) return;
  std::ranges::move(std::exchange(unsynced_votes_, {}), std::back_inserter(outbox_));
  count_votes();
}

Effects Core::advance(Clocks clocks) {
  if (leads()) leadership_->advance(clocks);
  if (std::exchange(ack_due_, false) && !leads() && !leader_.empty()) acknowledge();
  if (gate_.is_open() && !leader_.empty()) overridden_ = false;
  if (!leader_.empty() && log_.point(log_.committed()).term == term_) {
    has_served_ = true;
    if (log_.committed() >= announced()) heard_at_gate_ = {};
  }
  return {std::exchange(outbox_, {}), next_write(),
          leads() ? leadership_->lingers_until() : std::nullopt,
          leads() ? leadership_->hedges_at() : std::nullopt};
}

std::optional<Write> Core::next_write() {
  if (writing_ || (write_failed_ && ticks_ < write_tick_ + kWriteRetryTicks)) return std::nullopt;
  if (trim_wanted_ <= std::min(log_.committed(), log_.synced())) {
    log_.trim(leads() ? leadership_->trim_limit(trim_wanted_) : trim_wanted_);
  }
  const Header header{term_, log_.base().position};
  if (header == stored_ && log_.synced() == log_.last().position && !write_failed_) {
    return std::nullopt;
  }
  writing_ = header;
  write_tick_ = ticks_;
  return Write{term_, log_.base(), std::max(log_.synced(), header.base), log_.begin_write()};
}

bool Core::disk_well() const {
  return !write_failed_ && (!writing_ || ticks_ < write_tick_ + kWriteStalledTicks);
}

void Core::learn_committed(LogMark mark) {
  if (log_.holds(mark)) log_.commit(mark.position);
}

void Core::install() {
  const Point base = wanted_base_.value();
  wanted_base_.reset();
  // A later leader may have filled the log meanwhile.
  if (!leads() && base.position > log_.committed() && !log_.holds(base.mark())) {
    log_.restart_after(base);
    agreed_ = Position();
  }
}

Status Core::hand_over(const NodeName& successor) {
  return leads() ? leadership_->hand_over(successor) : refused("this node does not lead");
}

Status Core::check_override() const {
  if (group_.is_log_node()) return refused("the log node cannot go on without two voters");
  const bool pair_waits = leader_.empty() && log_.last().membership.stage != Stage::all;
  return gate_.is_open() && !pair_waits ? refused("this node waits for no peer") : ok();
}

void Core::override_gate() {
  if (!std::exchange(overridden_, true) && gate_.heard()) enter_term(term_ + kOverrideTermJump);
  judge_gate();
}

void Core::shut_gate() {
  was_cut_ = was_cut_ && !gate_.is_open();
  forget_leader();
  vote_ = group_.self;
  unsynced_votes_.clear();
  gate_.begin_anew(random_());
  probe();
}

void Core::send(const NodeName& to, decltype(Message::body) body) {
  outbox_.push_back({to, {term_, std::move(body)}});
}

}  // namespace weir::raft
