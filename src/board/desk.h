// The work of a node that is clerk or would be, around its Clerk: whom it has heard, when it
// repeats a request, and what goes on the next board.
#pragma once

#include "board/clerk.h"
#include "board/edit.h"
#include "board/keeper_choice.h"
#include "board/messages.h"
#include "board/tally.h"

namespace weir::board {

struct Timing {
  Duration board_every = 20ms;  // at most, for points
  Duration replace_keeper_after = 10s;
};

class Desk {
 public:
  static constexpr Duration kBeatEvery = 100ms;

  Desk(NodeName self, Timing timing, Clerk clerk, Duration now)
      : self_(std::move(self)), timing_(timing), clerk_(std::move(clerk)), opened_at_(now) {}

  const Clerk& clerk() const { return clerk_; }
  const Tally& tally() const { return tally_; }
  // Whether it has taken over, in this term or an earlier one.
  bool is_in_office() const { return is_in_office_; }
  // Whether another node would do better: this one is cut off, leaving or unfit.
  bool should_resign(Duration now) const;
  // It waits for a barrier, before it drops the former keepers.
  bool needs_barrier(const BoardId& passed) const { return joint_ && passed < *joint_; }
  // The proposal that keepers are to accept, if any.
  BoardPtr proposal() const;

  // `board` is as in Clerk::hear.
  void hear(const NodeName& from, const Voted& voted, const BoardPtr& board, Duration now);
  void hear(Hello hello, Duration now);
  // Goes on under a higher term, with all that it has heard.
  void claim_again(Clerk clerk);
  // `settled` is this node's latest, and has the clerk's own board if that has just been settled.
  // `passed` is the latest that has passed a barrier here.
  void advance(const Board& settled, const BoardId& passed, Turn& turn);
  // Proposes the edit at once. The clerk must have settled its last board.
  Result<BoardId> edit(const Edit& edit, Turn& turn);

 private:
  struct Peer {
    Hello last;  // without its reports
    Duration heard_at = kLongAgo;
    Duration fit_at = kLongAgo;
    bool has_all_reports = false;
  };

  bool has_heard(const NodeName& node, Duration since) const;
  Fitness fitness_of(const NodeName& node, Duration now) const;
  void beat(const Board& settled, Turn& turn);
  void repeat_request(Turn& turn);
  Roster next_roster(const BoardId& passed, Duration now) const;
  void propose(Board draft, Turn& turn);

  NodeName self_;
  Timing timing_;
  Clerk clerk_;
  Tally tally_;
  std::map<NodeName, Peer> peers_;
  BoardPtr parent_;               // of the proposal
  std::optional<BoardId> joint_;  // the first of this term that was settled with two sets
  Duration opened_at_;
  Duration beat_at_ = kLongAgo;
  Duration repeat_at_ = kLongAgo;
  Duration proposed_at_ = kLongAgo;
  bool is_in_office_ = false;
  bool reviews_roster_ = false;
};

}  // namespace weir::board
