// Runs one Passage at a time for all that wait on this node. It asks only a majority at first:
// those that answered the last time. It asks the rest once that takes unusually long, so a slow
// office does not give itself more work.
#pragma once

#include "board/messages.h"
#include "board/passage.h"

namespace weir::board {

class Barrier {
 public:
  Barrier(NodeName self, uint64_t boot) : self_(std::move(self)), boot_(boot) {}

  // Gives the number of a passage that has yet to begin.
  uint64_t request() { return wanted_ = begun_ + 1; }
  // All passages up to this one have ended, the last with `board()`.
  uint64_t ended() const { return ended_; }
  const BoardPtr& board() const { return board_; }

  void hear(const NodeName& from, const Shown& answer);
  // The keeper has just been sent the board that it lacked.
  void ask_again(const NodeName& keeper, Turn& turn) const;
  void advance(const BoardPtr& settled, Turn& turn);
  // Answers that are on their way no longer count.
  void start_over(uint64_t boot);

 private:
  Ask question() const { return {boot_ + begun_, passage_->board()->id}; }
  void ask(Turn& turn);

  NodeName self_;
  uint64_t boot_;
  uint64_t wanted_ = 0;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  BoardPtr board_ = blank_board();
  std::optional<Passage> passage_;
  std::vector<NodeName> quickest_;
  std::vector<NodeName> answered_;
  std::vector<NodeName> asked_;  // about the present board
  bool asks_all_ = false;
  Duration began_at_{};
  Duration ask_more_at_{};
  Duration usual_{};  // time of a passage
};

}  // namespace weir::board
