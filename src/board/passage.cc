#include "board/passage.h"

#include <algorithm>

#include "board/quorum.h"

namespace weir::board {

void Passage::hear(const NodeName& from, const BoardId& shown) {
  Answers& answers = answers_.try_emplace(from, Answers{shown, shown}).first->second;
  answers = {std::min(answers.lowest, shown), std::max(answers.highest, shown)};
}

bool Passage::is_fresh() const {
  return is_majority(board_->keepers(), [&](const NodeName& node) {
    const auto answers = answers_.find(node);
    return answers != answers_.end() && answers->second.lowest <= board_->id;
  });
}

// Boards keep coming, so it stays with one that is fresh. It leaves keepers that may all be gone.
bool Passage::move_to(const BoardPtr& settled) {
  if (settled->id <= board_->id) return false;
  const bool is_overtaken = std::ranges::any_of(
      answers_, [&](const auto& one) { return one.second.lowest > board_->id; });
  if (settled->keepers() == board_->keepers() && (!is_overtaken || is_fresh())) return false;
  board_ = settled;
  return true;
}

bool Passage::has_passed() const {
  const auto has_it = [&](const NodeName& node) { return !lacks(node); };
  return is_fresh() && is_majority(board_->keepers(), has_it);
}

bool Passage::lacks(const NodeName& keeper) const {
  const auto answers = answers_.find(keeper);
  return answers == answers_.end() || answers->second.highest < board_->id;
}

}  // namespace weir::board
