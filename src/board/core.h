// All of one node's part in the board, with no I/O. It is a plain value, so a test can copy it.
//
// The owner tells it what has happened, and then calls `advance`. That gives the messages to send
// and the time of the next call. The owner also keeps writing `keeper().kept()` to the disk.
#pragma once

#include "board/barrier.h"
#include "board/desk.h"
#include "board/reporter.h"
#include "board/shelf.h"

namespace weir::board {

class Core {
 public:
  // `boot` is random, and not 0.
  Core(NodeName self, uint64_t boot, Kept on_disk, Timing timing, Duration now);

  void hear(const NodeName& from, Envelope envelope, Duration now);
  void synced(Kept kept, Duration now);
  // No message of it is for this node itself.
  Turn advance(Duration now);

  void report(const std::string& chain, Report report) { reporter_.set(chain, std::move(report)); }
  void withdraw(const std::string& chain) { reporter_.withdraw(chain); }
  uint64_t request_barrier() { return barrier_.request(); }
  // Only if `may_edit`. The edit is settled once `has_settled` says so of its id.
  Result<BoardId> edit(const Edit& edit, Duration now);
  // See Node for these.
  void doubt(uint64_t boot, Duration now);
  void force(Nodes survivors, Duration now);
  void set_unfit(bool is_unfit) { is_unfit_ = is_unfit; }
  void set_withholding(bool withholds) { withholds_ = withholds; }
  void set_may_found(bool may_found) { may_found_ = may_found; }
  void prepare_to_stop();

  const Keeper& keeper() const { return keeper_; }
  const Barrier& barrier() const { return barrier_; }

  // Null unless it is clerk, or would be.
  const Desk* desk() const { return desk_ ? &*desk_ : nullptr; }
  bool may_edit() const;
  // Whether this node has settled that board of its own.
  bool has_settled(const BoardId& id) const { return own_.term == id.term && own_ >= id; }
  // The latest that it has, settled or not.
  const BoardPtr& best() const;
  // As in Envelope.
  uint64_t office() const { return best()->roster->office; }
  bool hears_clerk(Duration now) const;
  // Each node that has spoken for another office, and when it last did.
  const std::map<NodeName, Duration>& strangers() const { return strangers_; }

 private:
  // Where the clerk's beats come from, and so where a Hello goes.
  struct Route {
    NodeName node;
    Term term;
    bool is_relayed = false;
    Duration heard_at = kLongAgo;
  };

  void take(const NodeName& from, const Claim& claim);
  void take(const NodeName& from, const Propose& propose);
  void take(const NodeName& from, const CallRoll& call);
  void take(const NodeName& from, const Voted& voted);
  void take(const NodeName& from, const Settled& settled);
  void take(const NodeName& from, const Beat& beat);
  void take(const NodeName& from, Hello hello);
  void take(const NodeName& from, const Behind& behind);
  void take(const NodeName& from, const Ask& ask);
  void take(const NodeName& from, const Shown& shown);

  BoardPtr find(const BoardId& id) const;
  BoardPtr follow(const NodeName& from, const Delta& delta);
  void learn(const BoardPtr& settled);
  void send_votes(bool has_synced);
  bool take_own_mail();
  void say_hello();

  // In election.cc.
  Term next_term(uint64_t leap = 1);
  Duration at_random(Duration low, Duration high);
  void wait_for_clerk();
  void stand_if_due();
  void run_desk();
  void push(const BoardPtr& settled);
  void resign();

  NodeName self_;
  Timing timing_;
  Keeper keeper_;
  Shelf shelf_;
  Barrier barrier_;
  Reporter reporter_;
  std::optional<Desk> desk_;
  Turn turn_;
  // The clerks that wait for a vote, and the board that each needs none before, if it claims.
  std::map<NodeName, std::optional<BoardId>> owed_;
  std::map<NodeName, Duration> strangers_;
  Route route_;
  Term highest_;  // that it has heard of
  BoardId own_;   // the last that it has settled as clerk
  Duration stand_at_{};
  Duration rival_heard_at_ = kLongAgo;
  Duration rival_promised_at_ = kLongAgo;
  uint32_t attempts_ = 0;  // since it last heard a clerk
  Duration hello_at_ = kLongAgo;
  uint64_t hellos_ = 0;
  uint64_t draws_ = 0;
  uint64_t own_passage_ = 0;
  bool is_unfit_ = false;
  bool withholds_ = false;
  bool may_found_ = true;
  bool is_stopping_ = false;
};

}  // namespace weir::board
