// The last few settled boards, so that a peer that is a little behind gets only what is new.
#pragma once

#include <deque>

#include "board/messages.h"

namespace weir::board {

class Shelf {
 public:
  // Each is later than the one before.
  void add(BoardPtr settled);
  // Null if it is not here. The blank board always is.
  BoardPtr find(const BoardId& id) const;
  Delta delta_for(const BoardId& has, const Board& board) const;

  // Sends the latest board to a peer that has an earlier one, unless that is on its way.
  bool update(const NodeName& peer, BoardId has, Turn& turn);

 private:
  struct Sent {
    BoardId id;
    Duration since = kLongAgo;  // the peer's own word was last taken
  };

  std::deque<BoardPtr> boards_;
  std::map<NodeName, Sent> sent_;
};

}  // namespace weir::board
