#include "board/barrier.h"

#include <algorithm>

#include "board/quorum.h"

namespace weir::board {
namespace {

// Several round trips, and all that a keeper's death adds to one statement.
constexpr Duration kFirstPatience = 2ms;
constexpr Duration kPatienceMax = 64ms;

}  // namespace

void Barrier::hear(const NodeName& from, const Shown& answer) {
  if (!passage_ || answer.passage != question().passage) return;
  passage_->hear(from, answer.settled);
  if (std::ranges::count(answered_, from) == 0) answered_.push_back(from);
}

void Barrier::ask_again(const NodeName& keeper, Turn& turn) const {
  if (passage_ && passage_->lacks(keeper)) turn.send(keeper, question());
}

void Barrier::ask(bool asks_all, Turn& turn) const {
  const Keepers& keepers = passage_->board()->keepers();
  std::vector<NodeName> nodes;
  const auto is_chosen = [&](const NodeName& node) { return std::ranges::count(nodes, node) > 0; };
  const auto choose = [&](const NodeName& node) {
    if (keepers.has(node) && !is_chosen(node) && (asks_all || !is_majority(keepers, is_chosen))) {
      nodes.push_back(node);
    }
  };
  std::ranges::for_each(quickest_, choose);
  choose(self_);
  std::ranges::for_each(keepers.present, choose);
  std::ranges::for_each(keepers.former, choose);
  std::erase_if(nodes, [&](const NodeName& node) { return !passage_->lacks(node); });
  if (!nodes.empty()) turn.mail.push_back({std::move(nodes), question()});
}

void Barrier::advance(const BoardPtr& settled, Turn& turn) {
  if (passage_ && passage_->has_passed()) {
    WEIR_CHECK(passage_->board()->id >= board_->id);
    board_ = passage_->board();
    ended_ = begun_;
    passage_.reset();
    quickest_ = std::exchange(answered_, {});
  }
  if (!passage_) {
    if (wanted_ <= ended_ || settled->id == BoardId{}) return;
    wanted_ = ++begun_;
    passage_.emplace(settled);
    // Its own answer costs nothing, so it comes first once this node has opened.
    if (const auto own = std::ranges::find(quickest_, self_); own == quickest_.end()) {
      turn.send(self_, question());
    }
    patience_ = kFirstPatience;
    ask_all_at_ = turn.now + patience_;
    ask(false, turn);
  } else if (passage_->move_to(settled)) {
    ask(patience_ > kFirstPatience, turn);
  }
  while (turn.is_due(ask_all_at_)) {
    patience_ = std::min(2 * patience_, kPatienceMax);
    ask_all_at_ = turn.now + patience_;
    ask(true, turn);
  }
}

void Barrier::start_over(uint64_t boot) {
  boot_ = boot;
  passage_.reset();
  answered_.clear();
}

}  // namespace weir::board
