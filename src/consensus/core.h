// Raft with pre-vote, check-quorum and a boot gate, and no I/O: events go in, and `advance` says
// what to store and send.
#pragma once

#include <optional>
#include <random>
#include <set>

#include "consensus/boot_gate.h"
#include "consensus/leadership.h"

namespace weir::raft {

// What a node's disk holds. No vote is stored: a node never votes in the term that it boots in.
struct Stored {
  Term term;
  Point base;
  std::vector<EntryHead> heads;
  bool was_cut = false;  // at damage, just now

  // Nothing is proposed to a leader before its opening is committed, and with it all earlier
  // entries.
  bool has_proposal() const {
    return std::ranges::any_of(heads,
                               [](const EntryHead& head) { return head.proposal.proposer != 0; });
  }
};

// What the disk must hold next: its entries up to `after`, then `entries`. It may be repeated.
struct Write {
  Term term;
  Point base;
  Position after;
  std::vector<Entry> entries;
};

struct Effects {
  // To send at once, beside the write. An Append may name payloads that are on disk only.
  Outbox messages;
  // Answer with `written`. There is one at a time, so entries share a sync as load rises.
  std::optional<Write> write;
  // Call `stop_lingering` then, unless the time has changed since.
  std::optional<Duration> lingers_until;
  // Call `advance` then.
  std::optional<Duration> hedges_at;
};

class Core {
 public:
  Core(Group group, Tuning tuning, const Stored& stored, uint64_t seed, Herald& herald);
  Core(const Core&) = delete;

  void tick();
  void receive(const NodeName& from, Message message);
  void written(bool succeeded);
  void stop_lingering() {
    if (leads()) leadership_->stop_lingering();
  }
  // Call after any run of the other events.
  Effects advance(Clocks clocks);

  void set_lineage(uint64_t lineage) { lineage_ = lineage; }
  bool is_stranger(const Message& message) const { return kin_of(message) == BootGate::Kin::other; }
  void forget_answer_of(const NodeName& peer) { gate_.forget(peer); }
  // As BootGate::set_wary.
  void set_wary(bool wary);
  // For the next tick and acknowledgement. See Ack.
  void set_condition(Condition condition) { condition_ = condition; }

  // The application's state reaches `mark`. If this log holds that, it is committed.
  void learn_committed(LogMark mark);
  void trim(Position position) { trim_wanted_ = std::max(trim_wanted_, position); }
  void evict(Position through, uint64_t kept_bytes) { log_.evict(through, kept_bytes); }
  // Set when the leader has trimmed what this node lacks. Call `install` once the application's
  // durable state reaches it.
  const std::optional<Point>& wanted_base() const { return wanted_base_; }
  void install();
  Status hand_over(const NodeName& successor);
  Status check_override() const;
  void override_gate();
  void shut_gate();

  const Group& group() const { return group_; }
  const EntryLog& log() const { return log_; }
  const BootGate& gate() const { return gate_; }
  Term term() const { return term_; }
  const NodeName& leader() const { return leader_; }
  bool leads() const { return leadership_.has_value(); }
  // How many ticks may pass before the next of them must be on time. At least 1.
  int quiet_ticks() const;
  bool led_since(Duration time) const { return leads() && leadership_->confirmed_since(time); }
  // The newest entry that is known to be saved, which this log may lack.
  Position saved() const { return std::max(log_.committed(), leader_committed_); }
  Duration log_time_lead() const { return leads() ? leadership_->log_time_lead() : 0ns; }
  bool stands() const { return campaign_.has_value(); }
  bool may_stop() const { return leads() ? leadership_->lets_voters_stop() : may_stop_; }
  // How far the present leader's entries have come.
  Position received() const { return agreed_; }
  // The last of the entries that came with the present leader's opening.
  Position announced() const { return leads() ? leadership_->announced() : announced_; }
  bool disk_well() const;
  // The leader's history contradicts what this node knows to be committed.
  bool diverged() const { return diverged_; }
  // This node's newest proposal that the leader has taken.
  ProposalId taken() const { return leads() ? leadership_->taken_from(group_.self) : taken_; }
  std::vector<VoterHealth> voters() const { return leads() ? leadership_->voters() : voters_; }

 private:
  // Below the election timeout, since two followers' ticks are out of phase.
  static constexpr int kLoyaltyTicks = 6;

  struct Campaign {
    uint64_t id = 0;
    bool trial = false;
    std::set<NodeName> supporters;
    bool has_fresh_supporter = false;
    Tidings tidings;
  };

  // core.cc
  BootGate::Kin kin_of(const Message& message) const;
  void probe();
  ProbeReply answer(uint64_t nonce) const;
  Tidings tidings() const;
  void note_confirmed();
  void judge_gate();
  void enter_term(Term term);
  void forget_leader();
  std::optional<Write> next_write();
  void send(const NodeName& to, decltype(Message::body) body);

  // election.cc
  void tick_election();
  void reset_election_timer();
  bool may_stand() const;
  Membership electorate() const;
  void stand(bool trial, bool handed_over = false, std::optional<uint64_t> id = {});
  void count_votes();
  void on(const NodeName& from, Term term, const VoteRequest& request);
  void on(const NodeName& from, const VoteReply& reply);

  // following.cc
  void follow(const NodeName& leader);
  void on(const NodeName& from, Append& append);
  void on(const NodeName& from, Heartbeat& heartbeat);
  void on(const NodeName& from, const Commit& commit);
  void on(const NodeName& from, const TakeOver& take_over);
  void reject(const Append& append);
  void acknowledge();

  Group group_;
  Tuning tuning_;
  Herald& herald_;
  std::mt19937_64 random_;
  EntryLog log_;
  BootGate gate_;
  Outbox outbox_;
  bool was_cut_;
  bool began_with_proposal_;
  Tidings heard_at_gate_;            // until a leader has announced them
  std::vector<Position> confirmed_;  // as in a ProbeReply
  uint64_t ticks_ = 0;
  uint64_t lineage_ = 0;
  Condition condition_;
  bool overridden_ = false;
  bool diverged_ = false;
  bool has_served_ = false;  // it has seen a leader commit, in that leader's own term

  Term term_;
  NodeName vote_;          // in `term_`; this node's own name also stands for "nobody"
  Outbox unsynced_votes_;  // leave once `term_` is on disk
  NodeName leader_;
  std::optional<Campaign> campaign_;
  std::optional<Leadership> leadership_;
  int leader_silent_ticks_ = kLoyaltyTicks;
  int election_ticks_left_ = 0;
  int failed_elections_ = 0;
  uint64_t stands_from_tick_ = 0;
  uint64_t resigns_from_tick_ = 0;
  uint64_t hears_orphan_until_tick_ = 0;
  std::set<NodeName> refusers_;  // of the last trial
  bool may_stop_ = false;        // by the last heartbeat

  Position agreed_;  // with the leader of `term_`
  Position leader_committed_;
  Position announced_;
  std::optional<Duration> heartbeat_;
  bool ack_due_ = false;
  std::optional<Point> wanted_base_;
  ProposalId taken_;
  std::vector<VoterHealth> voters_;

  struct Header {
    Term term;
    Position base;

    bool operator==(const Header&) const = default;
  };
  Header stored_;
  std::optional<Header> writing_;
  bool write_failed_ = false;
  uint64_t write_tick_ = 0;  // when the last write began
  Position trim_wanted_;
};

}  // namespace weir::raft
