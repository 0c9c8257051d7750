// One passage of the barrier: it finds a board that no earlier statement has gone beyond, and that
// no later one will fall behind. It has no clock and does no I/O.
//
// It asks the keepers of its board which settled board they have. The board passes once a majority
// has said, since the passage began, that it has no later one, and a majority has that one at
// least. Mostly one answer from each says both.
#pragma once

#include "board/board.h"

namespace weir::board {

class Passage {
 public:
  // `settled` is the latest that this node knows.
  explicit Passage(BoardPtr settled) : board_(std::move(settled)) {}

  const BoardPtr& board() const { return board_; }
  // `shown` must answer a question that was sent after the passage began.
  void hear(const NodeName& from, const BoardId& shown);
  // Goes on with that board, if answers have shown its own to be too old. True if it does.
  bool move_to(const BoardPtr& settled);

  bool has_passed() const;
  // Whether a further answer of that keeper could help.
  bool lacks(const NodeName& keeper) const;

  bool operator==(const Passage&) const = default;

 private:
  struct Answers {
    BoardId lowest;
    BoardId highest;

    bool operator==(const Answers&) const = default;
  };

  bool is_fresh() const;

  BoardPtr board_;
  std::map<NodeName, Answers> answers_;
};

}  // namespace weir::board
