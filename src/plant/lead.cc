#include "plant/lead.h"

#include "base/log.h"

namespace weir {
namespace {

constexpr Duration kQuorumPatience = 3s;
// Writes wait during a hand-over, so one that fails is not tried again at once.
constexpr Duration kYieldInterval = 3s;
// Nodes with equal disks drop each file at about the same time, which is no reason to hand over.
constexpr Duration kYieldPatience = 5s;

}  // namespace

Lead::Lead(Runtime& runtime, Replica& replica, Senders& sender, const Interims& interims,
           Duration tick)
    : runtime_(runtime),
      replica_(replica),
      sender_(sender),
      interims_(interims),
      tick_(tick),
      rhythm_(tick),
      leader_known_at_(runtime.now()),
      kept_most_at_(leader_known_at_) {}

void Lead::role_changed(LogRole role) {
  leadership_.renew();
  ticks_.reset();
  const State next = role == LogRole::gated ? State::gated : State::following;
  if (std::exchange(state_, next) == State::sending) sender_.follow();
  if (role != LogRole::leader) return;
  state_ = State::settling;
  leader_known_at_ = runtime_.now();
  begin_ticks();
  begin_sending();
}

// A file says that all which was saved before it was made has been sent.
void Lead::begin_sending() {
  if (state_ != State::settling || !interims_.check_settled().ok()) return;
  state_ = State::opening;
  // The manifest names the sender's epoch, which the store learns from a span.
  replica_.when_stored(leadership_.guard([this] {
    state_ = State::sending;
    sender_.lead();
    begin_ticks();  // afresh, so that the first file leaves at once
  }));
}

void Lead::keep_house() {
  // A winner of an election calls itself the leader, but sends nothing until it has committed.
  const LogStatus log = replica_.log().status();
  if (log.role != LogRole::candidate && !log.leader.empty()) leader_known_at_ = runtime_.now();
  if (!leads()) sender_.tick();
  begin_sending();
}

bool Lead::has_quorum() const {
  return runtime_.now() - leader_known_at_ < kQuorumPatience && state_ != State::settling;
}

void Lead::begin_ticks() {
  ticks_.emplace(runtime_, tick_, [this] { tick(); });
}

// Whatever becomes of the link, ticks and seals close, and so the log is trimmed.
void Lead::tick() {
  Task stored = sender_.tick();
  if (replica_.log().role() == LogRole::leader) replica_.close_tick(std::move(stored));
}

void Lead::write_came() {
  if (!leads() || !rhythm_.is_last_before(ticks_->next_beat(), runtime_.now())) return;
  replica_.submit(encode_entry(Tick{}), [](const Status&) {});
}

void Lead::hand_over_for_outbox() {
  const uint32_t own = std::min(sender_.writable_outboxes(), sender_.outboxes() - 1);
  for (const NodeName& peer : replica_.reports().peers()) {
    const NodeReport* report = replica_.reports().fresh(peer);
    if (report != nullptr && report->writable_outboxes > own &&
        replica_.log().hand_over(peer).ok()) {
      return log::warning("handing over to {}, which can write its outbox", peer);
    }
  }
}

// The leader sends from its own store, and tells the office that all before its floor is lost.
void Lead::yield_if_evicted() {
  const Duration now = runtime_.now();
  const std::vector<NodeName> peers = DroppedRows(replica_).peers_that_keep_more();
  if (peers.empty()) kept_most_at_ = now;
  const bool link_needs_them = replica_.store().floor().position > sender_.stats().sending_after;
  if (replica_.log().role() != LogRole::leader || now < yield_at_ ||
      (!link_needs_them && !replica_.spares_log() && now - kept_most_at_ < kYieldPatience)) {
    return;
  }
  for (const NodeName& peer : peers) {
    const uint32_t writable = replica_.reports().fresh(peer)->writable_outboxes;
    if (writable == 0 || writable < sender_.writable_outboxes()) continue;
    if (!replica_.log().hand_over(peer).ok()) continue;
    yield_at_ = now + kYieldInterval;
    return log::warning("handing over to {}, which has history that was evicted here", peer);
  }
}

}  // namespace weir
