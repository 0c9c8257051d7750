// One term of a clerk: it takes over, and then settles one board at a time. It has no clock and
// does no I/O. Its owner sends the requests that `step()` calls for, as often as it likes.
//
// Each step has two rounds. First a quorum votes from its disks. Then the clerk calls the roll, and
// a vote counts only if its keeper is still the same process, and has promised no higher term.
// Without the roll, a keeper could vote, restart on an old disk, and open on a rival's board before
// the other votes had come.
#pragma once

#include "board/keeper.h"
#include "board/quorum.h"

namespace weir::board {

class Clerk {
 public:
  enum class Step : uint8_t {
    claiming,   // keepers are to promise the term, and tell their boards
    ready,      // it may propose
    proposing,  // keepers are to accept `board()`
    deposed,    // some keeper is bound by a higher term, or knows more of this one
  };

  // `known` is the highest board that this node has, which must be of a lower term.
  Clerk(Term term, BoardPtr known);
  // An operator's way out: it takes over with the votes of all the `survivors`, quorum or not.
  static Clerk forced(Term term, BoardPtr known, Nodes survivors);

  Term term() const { return term_; }
  Step step() const { return step_; }
  // The highest that it has heard of while it claims. Later, its last proposal.
  const BoardPtr& board() const { return board_; }
  // Whether `board()` is its own, and settled.
  bool has_settled() const { return step_ == Step::ready && board_->id.term == term_; }
  const Nodes& survivors() const { return survivors_; }

  // Those who are to vote in this step, and those who have.
  Nodes electorate() const;
  Nodes voters() const;
  // While it claims, `board` is the vote's. It may be null if that is before one that it knows.
  void hear(const NodeName& from, const Vote& vote, const BoardPtr& board = nullptr);

  // Whether a quorum has voted, and some of the votes have come since the last roll call began.
  bool may_call_roll() const;
  // Gives the call's number, which no other call of this term has.
  uint64_t call_roll();
  // The last call of this step, or 0.
  uint64_t roll() const { return roll_ > rolls_before_ ? roll_ : 0; }
  // `vote` was made in answer to that call.
  void hear_present(const NodeName& from, uint64_t roll, const Vote& vote);

  // `draft` follows `board()`. Keepers change only by way of a joint board, which is settled.
  void propose(Board draft);

  bool operator==(const Clerk&) const = default;

 private:
  struct Ballot {
    Vote vote;
    uint64_t first_roll = 0;  // the first that began after it came
    uint64_t last_roll = 0;   // the last that its keeper has answered

    bool operator==(const Ballot&) const = default;
  };

  bool is_outranked_by(const Vote& vote) const;
  void note_board(const BoardPtr& board);
  bool may_be_settled(const Board& twin, Counts counts) const;
  BoardPtr choose(Counts counts) const;
  BoardPtr carried_by(Counts counts) const;
  void begin(Step step);

  Term term_;
  Step step_ = Step::claiming;
  BoardPtr board_;
  std::vector<BoardPtr> twins_;  // all that it has heard of under the number of `board_`
  Nodes survivors_;
  std::map<NodeName, Ballot> ballots_;
  uint64_t roll_ = 0;
  uint64_t rolls_before_ = 0;  // this step
};

}  // namespace weir::board
