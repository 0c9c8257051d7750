// What the nodes of a replicated log say to each other. Any message may be lost, repeated or late.
#pragma once

#include <variant>
#include <vector>

#include "consensus/entry.h"
#include "consensus/herald.h"
#include "consensus/stamp.h"

namespace weir::raft {

// From a node at its boot gate.
struct Probe {
  uint64_t nonce = 0;
};

struct ProbeReply {
  uint64_t nonce = 0;
  Point last;
  bool leads = false;
  bool whole = false;  // it has no reason to think that its disk has lost anything
  Tidings tidings;
  bool has_history = false;         // some entry of its log is known to be committed
  Duration base_time{};             // the log time of the newest entry that it has trimmed
  std::vector<Position> confirmed;  // by voter: committed entries that it knew to be on that disk
};

struct VoteRequest {
  uint64_t campaign = 0;  // random, since a node with an old disk may stand twice in one term
  bool trial = false;     // a pre-vote: would you vote for me in the next term?
  Point last;
  bool handed_over = false;  // by the leader, which has thereby given up its lease
  bool hears_you = false;    // the receiver has refused the trial before this one
};

struct VoteReply {
  uint64_t campaign = 0;
  bool granted = false;
  bool is_fresh = false;  // the voter has served no leader since its start
  Tidings tidings;
};

// With no entries, asks whether the follower holds `previous`.
struct Append {
  uint64_t round = 0;  // rises with each rejection that the leader acts on
  Point previous;
  bool previous_is_base = false;  // the leader has nothing earlier to offer
  std::vector<Entry> entries;
  Position committed;
  Duration sent_after{};  // as in a heartbeat
  Position announced;     // the last entry that came with the leader's opening (see Herald)
};

struct Reject {
  uint64_t round = 0;
  Point hint;              // the newest of the follower's entries that the leader may also hold
  bool committed = false;  // so the leader must hold it, and should prove that it does
};

struct Heartbeat {
  Position committed;
  ProposalId taken;  // the newest proposal taken from the receiver
  std::vector<VoterHealth> voters;
  Duration sent_after{};  // on the leader's monotonic clock
  bool may_stop = false;  // the answer to Ack::stopping
};

struct Commit {
  Position committed;
};

struct Ack {
  Position agreed;  // the follower's log equals the leader's up to here
  Position synced;  // and is on disk up to here
  bool fit = false;
  std::optional<Duration> heartbeat;  // the latest `sent_after` heard
  bool ailing = false;                // it stores entries, but could not do a leader's work
  bool ill_served = false;            // its proposals get nowhere, though heartbeats pass
  bool hears_orphan = false;          // it talks with the third voter, which hears no leader
  bool stopping = false;              // see ReplicatedLog::prepare_to_stop
  bool may_widen = false;             // it knows the log node, and lets it count
};

struct Forward {
  ProposalId id;
  bool oldest = false;  // its proposer waits for no earlier serial
  SharedBytes payload;
  Duration expires_at = Duration::max();  // on the leader's monotonic clock
  bool routine = false;                   // see Application::is_routine
  uint64_t once = 0;                      // see Asker
};

// A leader's hand-over: stand at once.
struct TakeOver {};

struct Message {
  Term term;  // the sender's
  std::variant<Probe, ProbeReply, VoteRequest, VoteReply, Append, Reject, Heartbeat, Commit, Ack,
               Forward, TakeOver>
      body;
  // The rest is filled in as the message leaves.
  Duration sent_at{};                     // on the sender's monotonic clock
  std::optional<Duration> log_time_lead;  // of a leader: how far log time is ahead of that clock
  uint64_t lineage = 0;                   // as Application::lineage
  std::vector<Position> replaced_at;  // by voter, as far as the sender knows (see note_replaced)
  Stamp stamp;
};

struct Outgoing {
  NodeName to;
  Message message;
};

using Outbox = std::vector<Outgoing>;

}  // namespace weir::raft
