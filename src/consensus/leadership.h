#pragma once

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/status.h"
#include "consensus/entry_log.h"
#include "consensus/flights.h"
#include "consensus/group.h"
#include "consensus/messages.h"

namespace weir::raft {

struct Clocks {
  Duration now{};
  int64_t wall_ns = 0;
};

struct Tuning {
  Duration tick{};
  Duration vote_out_after{};
  size_t append_bytes_max = 0;
};

// How a node stands, by its own account. See Ack.
struct Condition {
  bool ailing = false;
  bool ill_served = false;
  bool stopping = false;
  bool may_widen = false;
};

// One term as leader: takes proposals, appends, replicates, commits and steps the membership.
class Leadership {
 public:
  struct Opening {
    Term term;
    uint64_t epoch = 0;
    Membership membership;
    bool may_widen = false;                  // as in the Condition
    std::vector<std::string> announcements;  // see Herald
  };

  Leadership(const Group& group, Tuning tuning, Opening opening, EntryLog& log, Outbox& outbox);

  void tick(bool disk_well, Condition own);
  void on(const NodeName& from, const Ack& ack);
  void on(const NodeName& from, const Reject& reject);
  void on(const NodeName& from, const Forward& forward);
  Status hand_over(const NodeName& successor);
  // Acts on all that came in since the last call.
  void advance(Clocks clocks);

  // If proposals wait for company: when to call `stop_lingering`, and `advance` again.
  std::optional<Duration> lingers_until() const;
  void stop_lingering() { round_.expected = 0; }

  // If one follower has not been sent what is still uncommitted: when `advance` will send it.
  std::optional<Duration> hedges_at() const;

  // False once too few voters answer, or have disks that work.
  bool has_quorum() const;
  // Whether entries have long waited in vain, though the other two could form a quorum.
  bool is_in_the_way() const;
  // The same at first sight: heartbeats reach both followers, but entries only trickle.
  bool is_choked() const;
  // The last act of a leadership that cannot wait for a hand-over. One follower stands at once.
  void resign();
  // Whether nothing more can be done for the voters that are about to stop.
  bool lets_voters_stop() const { return lets_voters_stop_; }
  // Whether a quorum has answered a heartbeat or entries that were sent after `time`.
  bool confirmed_since(Duration time) const;
  // How far log time is ahead of this node's monotonic clock, once the opening is appended.
  Duration log_time_lead() const { return log_time_offset_.value_or(0ns); }
  Position announced() const { return announced_; }
  ProposalId taken_from(const NodeName& name) const;
  std::vector<VoterHealth> voters() const;
  // How far the log can be trimmed, up to `wanted`, with no harm to a follower just behind.
  Position trim_limit(Position wanted) const;

 private:
  struct Follower {
    Position sent;
    Position agreed;
    Position synced;         // falls when the follower comes back with less
    Position told;           // the newest commit that it was told of
    Position awaited;        // the newest entry whose commit it should hear of at once
    Position due;            // the newest entry that may not be held back from it
    bool streaming = false;  // it was known to hold `sent`, before what is in flight
    uint64_t round = 0;
    std::optional<Position> resent_after;  // since the last tick
    bool rests = false;                    // until the next tick, since that resend was lost too
    int64_t silent_ticks = 0;
    int heartbeats_skipped = 0;
    int held_back_ticks = 0;
    bool fed = false;                     // it was sent entries since the last tick
    std::optional<Duration> loyal_after;  // it was this leader's follower at some later time
    bool fit = false;
    bool ailing = false;
    bool ill_served = false;
    bool hears_orphan = false;
    bool stopping = false;
    bool may_widen = true;   // until it says otherwise
    bool caught_up = false;  // enough to vote
    bool close = false;      // enough to take over
    Position synced_at_tick;
    int64_t stalled_ticks = 0;
    Flights flights;

    bool reachable() const;
  };

  // The proposals that were appended together last. Their writers send again as soon as they are
  // answered, so the next round waits a moment for them. Otherwise they split into groups that take
  // turns.
  struct Round {
    Duration began{};
    size_t size = 0;
    std::optional<Duration> linger_until;  // once it is committed
    size_t expected = 0;                   // its writers, and those that had come meanwhile
  };

  struct HandOver {
    NodeName successor;
    int ticks_left = 0;
    bool told = false;
  };

  void judge(const NodeName& name, Follower& follower) const;
  bool has_prepared_stop() const;
  void count_choking();
  void leave_to_better_placed();
  bool should_vote_out(const Follower& peer, const Follower& other) const;
  bool has_answered_since_stop(const Follower& follower) const;
  Membership membership() const { return log_.last().membership; }
  // Those of `followers_` that could lead.
  auto voting_followers() const {
    return std::views::filter(followers_,
                              [this](const auto& named) { return group_.is_voter(named.first); });
  }
  std::optional<Membership> wanted_step() const;
  std::optional<Membership> wanted_step_among_voters() const;
  bool may_widen() const;
  bool should_narrow() const;
  bool gathers(size_t bytes) const;
  bool awaits_company(Duration now);
  void append_pending(Clocks clocks);
  void append(Clocks clocks, EntryHead head, SharedBytes payload);
  void advance_commit();
  void advance_hand_over();
  Position sendable_to(const NodeName& name) const;
  bool holds_back(const NodeName& name, const Follower& follower) const;
  void make_all_due();
  void replicate(const NodeName& name, Follower& follower);
  void send_append(const NodeName& name, Follower& follower, std::vector<Entry> entries);
  void send(const NodeName& to, decltype(Message::body) body);

  const Group& group_;
  Tuning tuning_;
  Opening opening_;
  EntryLog& log_;
  Outbox& outbox_;
  Position announced_;                       // the last entry that comes with the opening
  std::optional<Duration> log_time_offset_;  // from the monotonic clock; set by the opening
  Duration advanced_at_{};
  bool disk_well_ = true;
  std::deque<Position> committed_at_ticks_;  // of the last few, newest first
  int stuck_ticks_ = 0;                      // with no commit, and too few fit voters for one
  int choked_ticks_ = 0;
  bool stopping_ = false;
  bool may_widen_ = false;
  bool lets_voters_stop_ = false;          // as the last heartbeats said
  std::optional<Duration> stop_heard_at_;  // while any voter is about to stop
  std::map<NodeName, Follower> followers_;
  NodeName partner_;  // the follower that gets every entry at once
  std::optional<HandOver> hand_over_;

  std::deque<std::pair<NodeName, Forward>> pending_;
  size_t pending_bytes_ = 0;
  Round round_;
  std::map<uint64_t, uint64_t> newest_serial_;  // by proposer
  std::map<NodeName, ProposalId> taken_;
  std::set<uint64_t> appended_once_;
};

}  // namespace weir::raft
