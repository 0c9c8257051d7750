#include "consensus/node.h"

#include "base/damage.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/tagged.h"

namespace weir {
namespace {

// An append holds one entry of any size, or several that fit `append_bytes_max`.
static_assert(2 * ReplicatedLog::kPayloadBytesMax <= Transport::kMessageBytesMax);

constexpr int kReopenTicks = 10;
constexpr int kUnreadableOpensMax = 10;
// Lets a leader pass its intact entries on before it cuts its log.
constexpr int kRepairDelayTicks = 40;
// In this time a peer that runs has answered a probe.
constexpr int kWaryTicks = 20;

raft::Group group_of(const NodeName& self, std::vector<NodeName> voters, const NodeName& log_node) {
  WEIR_CHECK(voters.size() == 3 || (voters.size() == 1 && log_node.empty()));
  WEIR_CHECK(std::ranges::count(voters, self) == (self == log_node ? 0 : 1));
  std::ranges::sort(voters);
  return {self, std::move(voters), log_node};
}

uint64_t first_epoch_of(const raft::Stored& stored) {
  const bool is_known = stored.base.position == Position{} && stored.has_proposal();
  return is_known ? stored.heads.front().epoch : 0;
}

size_t payload_bytes_of(const raft::Message& message) {
  if (const auto* forward = std::get_if<raft::Forward>(&message.body)) {
    return forward->payload->size();
  }
  size_t bytes = 0;
  if (const auto* append = std::get_if<raft::Append>(&message.body)) {
    for (const raft::Entry& entry : append->entries) {
      bytes += sizeof entry + entry.head.payload_bytes;
    }
  }
  return bytes;
}

}  // namespace

ReplicatedLog::Node::Node(Environment environment, Options options, Application& application)
    : environment_(environment),
      options_(std::move(options)),
      application_(application),
      group_(group_of(environment.transport.self(), options_.voters, options_.log_node)),
      replaced_at_(group_.voters.size()),
      data_channel_(options_.channel + "-data"),
      lane_("log " + options_.channel),
      storage_(
          std::make_shared<raft::Storage>(environment, options_.folder, options_.segment_bytes)),
      proposals_(environment.runtime.random() | 1),
      reverts_(environment.runtime, proposals_.proposer()),
      applied_at_(environment.runtime.now()),
      served_at_(applied_at_) {}

void ReplicatedLog::Node::start(LogMark snapshot) {
  applied_ = snapshot;
  snapshot_ = snapshot.position;
  for (const std::string& channel : {options_.channel, data_channel_}) {
    environment_.transport.listen(
        channel, lifetime_.guard([this](const NodeName& from, const std::string& bytes) {
          receive(from, bytes);
        }));
  }
  open(has_peers());
  next_tick_at_ = environment_.runtime.now() + options_.tick;
  set_timer(1);
}

void ReplicatedLog::Node::open(bool cut_at_damage) {
  drop_core();
  // A read may fail for a while, and on several nodes at once, with no byte harmed. So this node
  // gives its log up only while it would be the one node with an old disk.
  const bool gives_up = has_peers() && unreadable_.opens >= kUnreadableOpensMax &&
                        unreadable_.whole_peers.size() >= 2;
  raft::Point floor;
  if (const auto [mark, log_time] = application_.durable_end(); !has_peers()) {
    floor = {.position = mark.position, .hash = mark.hash, .log_time = log_time};
  }
  environment_.runtime.offload(
      lane_,
      [storage = storage_, cut_at_damage, gives_up, floor] {
        return storage->open(cut_at_damage, gives_up, floor);
      },
      core_lifetime_.guard([this, cut_at_damage](const Result<raft::Storage::Opened>& opened) {
        on_opened(cut_at_damage, opened);
      }));
}

void ReplicatedLog::Node::on_opened(bool cut_at_damage,
                                    const Result<raft::Storage::Opened>& opened) {
  disk_error_ = opened.status();
  if (absl::IsDataLoss(disk_error_) && !cut_at_damage) {
    return stop({"log_damaged", "the only copy of the log is damaged: " + message_of(disk_error_),
                 "Restore the data folder, or override to drop the damaged entry and all later."});
  }
  unreadable_ = {.opens = is_bad_sector(disk_error_) ? unreadable_.opens + 1 : 0};
  if (unreadable_.opens > 0) {
    unreadable_.nonce = environment_.runtime.random();
    for (const NodeName& peer : group_.other_voters()) {
      transmit({peer, {{}, raft::Probe{unreadable_.nonce}}});
    }
  }
  if (!opened.ok()) {
    return environment_.runtime.after(
        kReopenTicks * options_.tick,
        core_lifetime_.guard([this, cut_at_damage] { open(cut_at_damage); }));
  }
  if (!opened->damage.ok()) {
    ++repairs_;
    log::warning("dropped the log from its damage on: {}", message_of(opened->damage));
  }
  first_epoch_ = first_epoch_of(opened->stored);
  core_.emplace(group_,
                raft::Tuning{options_.tick, options_.vote_out_after, options_.append_bytes_max},
                opened->stored, environment_.runtime.random(), application_);
  if (!knows_replacements_.has_value())
    knows_replacements_ = core_->log().last().position > Position{};
  wary_until_ = environment_.runtime.now() + kWaryTicks * options_.tick;
  core_->set_wary(is_wary());
  core_->set_condition({.may_widen = may_widen()});
  wake();
}

void ReplicatedLog::Node::on_storage_error(const Status& error) {
  if (disk_error_.ok()) log::error("the log's disk failed: {}", message_of(error));
  disk_error_ = error;
  if (!is_damage(error) || repair_at_) return;
  repair_at_ = environment_.runtime.now() + kRepairDelayTicks * options_.tick;
}

void ReplicatedLog::Node::drop_core() {
  core_.reset();
  core_lifetime_.renew();
  queued_appends_.clear();
  applied_point_.reset();
  repair_at_.reset();
  loading_ = false;
  wake();
}

void ReplicatedLog::Node::stop(Alarm alarm) {
  log::error("{}", alarm.message);
  stopped_ = std::move(alarm);
  drop_core();
  proposals_.abandon_all(unavailable("{}", stopped_->message));
}

// A follower that hears its leader has nothing to do on time. So its timer runs out only every few
// ticks, and those between are counted when a message wakes it anyway.
void ReplicatedLog::Node::set_timer(int ticks) {
  Runtime& runtime = environment_.runtime;
  timer_at_ = next_tick_at_ + (ticks - 1) * options_.tick;
  tick_timer_.set(timer_at_ - runtime.now(), [this] {
    count_ticks();
    next_tick_at_ = environment_.runtime.now() + options_.tick;
    set_timer(core_ ? core_->quiet_ticks() : 1);
    advance();
  });
}

void ReplicatedLog::Node::count_ticks() {
  const Duration now = environment_.runtime.now();
  // A late timer shows that this node was held up, which is no silence of its leader's.
  if (now > timer_at_ + options_.tick) next_tick_at_ = std::max(next_tick_at_, timer_at_);
  for (; next_tick_at_ <= std::min(now, timer_at_); next_tick_at_ += options_.tick) tick();
}

void ReplicatedLog::Node::tick() {
  const Duration now = environment_.runtime.now();
  proposals_.tick(now, core_ && in_leaders_epoch() ? core_->taken() : raft::ProposalId());
  reverts_.note_running();
  if (!core_) return;
  if (core_->gate().heard()) knows_replacements_ = true;
  core_->set_wary(is_wary());
  if (repair_at_) {
    if (!core_->leads() || now >= *repair_at_) return open(has_peers());
    core_->hand_over({}).IgnoreError();
  }
  if (catch_up_target_ && core_->leads()) core_->hand_over({}).IgnoreError();
  watch_progress();
  core_->tick();
  if (core_->gate().is_open() && !core_->leader().empty()) served_at_ = now;
}

void ReplicatedLog::Node::receive(const NodeName& from, std::string_view bytes) {
  count_ticks();
  wake();
  Result<raft::Message> message = tagged::decode<raft::Message>(bytes);
  if (!message.ok()) {
    ++bad_messages_;
    return;
  }
  message->replaced_at.resize(replaced_at_.size());
  if (!core_) {
    const auto* reply = std::get_if<raft::ProbeReply>(&message->body);
    if (reply != nullptr && reply->nonce == unreadable_.nonce && reply->whole &&
        is_from_known_machines(from, *message)) {
      unreadable_.whole_peers.insert(from);
    }
    return;
  }
  core_->set_lineage(application_.lineage(first_epoch_));
  if (!core_->is_stranger(*message) && !is_from_known_machines(from, *message)) {
    if (std::ranges::equal(message->replaced_at, replaced_at_, std::less_equal())) return;
    wary_until_ = environment_.runtime.now() + kWaryTicks * options_.tick;
    return core_->set_wary(is_wary());
  }
  if (!core_->is_stranger(*message)) hear_stamp(from, message->stamp);
  if (!core_ || is_overtaken_append(*message)) return;
  // Only a leader sends these. Any other may be from its next life, whose clock is another.
  const auto& body = message->body;
  if (message->term >= core_->term() &&
      (std::holds_alternative<raft::Heartbeat>(body) ||
       std::holds_alternative<raft::Append>(body) || std::holds_alternative<raft::Commit>(body))) {
    leader_clock_.hear(message->term, message->sent_at, environment_.runtime.now());
    leaders_log_time_lead_ = message->log_time_lead.value_or(leaders_log_time_lead_);
  }
  if (const auto* forward = std::get_if<raft::Forward>(&body); forward && core_->leads()) {
    application_.proposal_came(from, *forward->payload);
  }
  heard_at_ = environment_.runtime.now();
  core_->receive(from, *std::move(message));
  if (core_->diverged()) stop_diverged();
}

void ReplicatedLog::Node::note_replaced(const NodeName& voter, Position position) {
  if (!group_.is_voter(voter) || position <= replaced_at_[group_.index_of(voter)]) return;
  replaced_at_[group_.index_of(voter)] = position;
  if (core_) core_->forget_answer_of(voter);
}

// A replaced machine gets no messages, so it does not hear that it was replaced. An emptied node
// goes by its config, and may still be talking to that machine, but its other peer knows better.
bool ReplicatedLog::Node::is_from_known_machines(const NodeName& from,
                                                 const raft::Message& message) const {
  const std::vector<Position>& theirs = message.replaced_at;
  if (!group_.is_member(from)) return false;
  if (group_.is_voter(from) &&
      theirs[group_.index_of(from)] < replaced_at_[group_.index_of(from)]) {
    return false;
  }
  return !std::holds_alternative<raft::ProbeReply>(message.body) ||
         std::ranges::equal(theirs, replaced_at_, std::less_equal());
}

// Whether the one peer that answers the gate may be a machine that was replaced.
bool ReplicatedLog::Node::is_wary() const {
  return options_.replaces_machines &&
         (knows_replacements_ != true || environment_.runtime.now() < wary_until_);
}

void ReplicatedLog::Node::propose(SharedBytes payload, Callback<Result<Position>> done,
                                  Asker asker) {
  WEIR_CHECK(payload && !payload->empty());
  const Duration now = environment_.runtime.now();
  const Duration expires_at =
      std::min(now, asker.asked_at.value_or(now)) + options_.proposal_timeout;
  const size_t waiting = proposals_.waiting_bytes();
  Status refusal;
  if (payload->size() > kPayloadBytesMax) {
    refusal = too_large("a log entry of {} bytes is over {}", payload->size(), kPayloadBytesMax);
  } else if (expires_at <= now) {
    refusal = unavailable("the write waited too long, and nothing of it was saved");
  } else if (asker.ticket_end && has_passed(*asker.ticket_end)) {
    refusal = absl::AbortedError(
        "the request's ticket is too old, or is from before an election; nothing was saved");
  } else if (stopped_) {
    refusal = unavailable("{}", stopped_->message);
  } else if (!disk_error_.ok()) {
    refusal = unavailable("this node's disk is failing: {}", message_of(disk_error_));
  } else if (proposals_.have_waited_in_vain() && gets_no_entries()) {
    refusal = unavailable("this node reaches no quorum, and nothing was saved; try another node");
    proposals_.failures().note_failed(payload->size(), now);
  } else if (waiting > 0 && waiting + payload->size() > options_.proposed_bytes_max) {
    refusal = unavailable("{} bytes of writes are already waiting for a quorum", waiting);
  }
  if (!refusal.ok()) {
    return environment_.runtime.post(
        lifetime_.guard([done = std::move(done), refusal]() mutable { done(refusal); }));
  }
  proposals_.add(std::move(payload), expires_at, now + options_.proposal_timeout, std::move(asker),
                 std::move(done));
  wake();
}

Status ReplicatedLog::Node::hand_over(const NodeName& successor) {
  if (!core_) return refused("this node does not lead");
  wake();
  return core_->hand_over(successor);
}

Status ReplicatedLog::Node::check_override() const {
  if (stopped_ && absl::IsDataLoss(disk_error_) && !has_peers()) return ok();
  return core_ ? core_->check_override() : refused("the log is not open");
}

Status ReplicatedLog::Node::override_gate() {
  WEIR_TRY(check_override());
  if (core_) {
    core_->override_gate();
    wake();
  } else {
    stopped_.reset();
    disk_error_ = ok();
    open(true);
  }
  return ok();
}

// Events that are already queued get in first, and so share one round of messages and one sync.
void ReplicatedLog::Node::wake() {
  if (std::exchange(awake_, true)) return;
  environment_.runtime.post(lifetime_.guard([this] {
    awake_ = false;
    advance();
  }));
}

Duration ReplicatedLog::Node::by_leaders_clock(Duration own) const {
  return core_->leads() ? own : leader_clock_.at_least(own);
}

Duration ReplicatedLog::Node::log_time_lead() const {
  return core_->leads() ? core_->log_time_lead() : leaders_log_time_lead_;
}

std::optional<LogMoment> ReplicatedLog::Node::moment() const {
  if (!core_ || !in_leaders_epoch() || (!core_->leads() && !leader_clock_.is_of(core_->term()))) {
    return std::nullopt;
  }
  // A restored site may repeat a term, but not with the same lead to the nanosecond.
  const Duration lead = log_time_lead();
  return LogMoment{checksum(fmt::format("{} {}", core_->term(), lead.count())),
                   by_leaders_clock(environment_.runtime.now()) + lead};
}

bool ReplicatedLog::Node::has_passed(LogMoment end) const {
  const std::optional<LogMoment> now = moment();
  return now && (now->leadership != end.leadership || now->log_time >= end.log_time);
}

void ReplicatedLog::Node::forward_proposals() {
  const std::optional<LogMoment> now = proposals_.has_unsent() ? moment() : std::nullopt;
  if (!now) return;
  const bool leads = core_->leads();
  const auto converted = [this](Duration own) { return by_leaders_clock(own); };
  // The application may answer a proposal with another.
  while (proposals_.has_unsent()) {
    for (raft::Forward& forward :
         proposals_.take_forwards(converted, log_time_lead(), now->leadership)) {
      forward.routine = application_.is_routine(*forward.payload);
      if (leads) {
        application_.proposal_came(group_.self, *forward.payload);
        core_->receive(group_.self, {core_->term(), std::move(forward)});
      } else {
        transmit({core_->leader(), {core_->term(), std::move(forward)}});
      }
    }
  }
}

void ReplicatedLog::Node::advance() {
  count_ticks();
  if (next_tick_at_ < timer_at_ && core_ && core_->quiet_ticks() == 1) set_timer(1);
  forward_proposals();
  if (core_) {
    if (applied_point_) core_->trim(trim_wanted_);
    Runtime& runtime = environment_.runtime;
    raft::Effects effects =
        core_->advance({runtime.now(), application_.entry_wall_ns(runtime.wall_ns())});
    // Loads go onto the lane first, as the write may trim or replace what they read.
    send(std::move(effects.messages));
    if (effects.write) write(*std::move(effects.write));
    linger(effects.lingers_until);
    hedge(effects.hedges_at);
    feed_application();
  }
  if (const LogRole now = role(); std::exchange(announced_role_, now) != now) {
    log::info("{}: now {}", options_.channel, name_of(now));
    application_.role_changed(now);
  }
}

void ReplicatedLog::Node::linger(std::optional<Duration> until) {
  if (std::exchange(lingers_until_, until) == until) return;
  if (!until) return linger_timer_.cancel();
  linger_timer_.set(*until - environment_.runtime.now(), core_lifetime_.guard([this] {
    core_->stop_lingering();
    advance();
  }));
}

void ReplicatedLog::Node::hedge(std::optional<Duration> at) {
  if (std::exchange(hedges_at_, at) == at) return;
  if (!at) return hedge_timer_.cancel();
  hedge_timer_.set(*at - environment_.runtime.now(), [this] { advance(); });
}

void ReplicatedLog::Node::write(raft::Write write) {
  environment_.runtime.offload(
      lane_, [storage = storage_, write = std::move(write)] { return storage->write(write); },
      core_lifetime_.guard([this](const Status& status) {
        if (!status.ok()) on_storage_error(status);
        if (status.ok() && !repair_at_) disk_error_ = ok();
        core_->written(status.ok());
        advance();
      }));
}

void ReplicatedLog::Node::send(raft::Outbox messages) {
  Entries wanted;
  std::vector<raft::Entry*> blanks;
  for (raft::Outgoing& outgoing : messages) {
    if (!std::holds_alternative<raft::Append>(outgoing.message.body)) {
      transmit(std::move(outgoing));
      continue;
    }
    // Once one append waits for the disk, the later ones queue behind it to keep their order.
    raft::Outgoing& queued = queued_appends_[outgoing.to].emplace_back(std::move(outgoing));
    for (raft::Entry& entry : std::get<raft::Append>(queued.message.body).entries) {
      if (entry.payload) continue;
      wanted.push_back(entry);
      blanks.push_back(&entry);
    }
  }
  send_loaded_appends();
  if (wanted.empty()) return;
  load(std::move(wanted), [this, blanks = std::move(blanks)](Entries loaded) {
    // An unreadable entry goes out empty. Its receiver sees that by the hash, and drops it.
    for (size_t i = 0; i < blanks.size(); ++i) {
      blanks[i]->payload = loaded.empty() ? share("") : std::move(loaded[i].payload);
    }
    send_loaded_appends();
  });
}

void ReplicatedLog::Node::send_loaded_appends() {
  const auto loaded = [](const raft::Outgoing& outgoing) {
    const Entries& entries = std::get<raft::Append>(outgoing.message.body).entries;
    return entries.empty() || entries.front().payload;
  };
  for (auto& [peer, queue] : queued_appends_) {
    for (; !queue.empty() && loaded(queue.front()); queue.pop_front()) {
      transmit(std::move(queue.front()));
    }
  }
}

void ReplicatedLog::Node::load(Entries entries, Callback<Entries> done) {
  environment_.runtime.offload(
      lane_,
      [storage = storage_, entries = std::move(entries)]() mutable {
        const Status status = storage->fill(entries);
        return status.ok() ? Result<Entries>(std::move(entries)) : status;
      },
      core_lifetime_.guard([this, done = std::move(done)](Result<Entries> loaded) mutable {
        if (!loaded.ok()) on_storage_error(loaded.status());
        done(std::move(loaded).value_or(Entries()));
      }));
}

void ReplicatedLog::Node::transmit(raft::Outgoing outgoing) {
  constexpr size_t kHeadBytes = 256;
  outgoing.message.sent_at = environment_.runtime.now();
  if (core_ && core_->leads()) outgoing.message.log_time_lead = core_->log_time_lead();
  outgoing.message.lineage = application_.lineage(first_epoch_);
  outgoing.message.replaced_at = replaced_at_;
  outgoing.message.stamp = reverts_.stamp_for(outgoing.to);
  const auto& body = outgoing.message.body;
  const bool bulky =
      std::holds_alternative<raft::Append>(body) || std::holds_alternative<raft::Forward>(body);
  std::string bytes;
  bytes.reserve(kHeadBytes + payload_bytes_of(outgoing.message));
  tagged::append(bytes, outgoing.message);
  environment_.transport.send(outgoing.to, bulky ? data_channel_ : options_.channel,
                              std::move(bytes));
}

}  // namespace weir
