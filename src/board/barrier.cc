#include "board/barrier.h"

#include <algorithm>

#include "board/quorum.h"

namespace weir::board {
namespace {

// Several round trips, and all that a keeper's death adds to one statement.
constexpr Duration kPatienceMin = 2ms;
constexpr Duration kPatienceMax = 30ms;

}  // namespace

void Barrier::hear(const NodeName& from, const Shown& answer) {
  if (!passage_ || answer.passage != question().passage) return;
  passage_->hear(from, answer.settled);
  if (std::ranges::count(answered_, from) == 0) answered_.push_back(from);
}

void Barrier::ask_again(const NodeName& keeper, Turn& turn) const {
  if (passage_ && passage_->lacks(keeper)) turn.send(keeper, question());
}

void Barrier::ask(Turn& turn) {
  const Keepers& keepers = passage_->board()->keepers();
  std::vector<NodeName> nodes;
  const auto is_chosen = [&](const NodeName& node) { return std::ranges::count(nodes, node) > 0; };
  const auto choose = [&](const NodeName& node) {
    if (keepers.has(node) && !is_chosen(node) && (asks_all_ || !is_majority(keepers, is_chosen))) {
      nodes.push_back(node);
    }
  };
  std::ranges::for_each(quickest_, choose);
  choose(self_);
  // Each node begins elsewhere, so that all the keepers share the work.
  const auto first = std::next(keepers.present.begin(),
                               static_cast<ptrdiff_t>(boot_ / 2 % keepers.present.size()));
  std::for_each(first, keepers.present.end(), choose);
  std::ranges::for_each(keepers.present, choose);
  std::ranges::for_each(keepers.former, choose);
  std::erase_if(nodes, [&](const NodeName& node) {
    return !passage_->lacks(node) || std::ranges::count(asked_, node) > 0;
  });
  asked_.insert(asked_.end(), nodes.begin(), nodes.end());
  if (!nodes.empty()) turn.mail.push_back({std::move(nodes), question()});
}

void Barrier::advance(const BoardPtr& settled, Turn& turn) {
  if (passage_ && passage_->has_passed()) {
    WEIR_CHECK(passage_->board()->id >= board_->id);
    board_ = passage_->board();
    ended_ = begun_;
    passage_.reset();
    quickest_ = std::exchange(answered_, {});
    usual_ += (std::min(turn.now - began_at_, kPatienceMax) - usual_) / 8;
  }
  if (!passage_) {
    if (wanted_ <= ended_ || settled->id == BoardId{}) return;
    wanted_ = ++begun_;
    passage_.emplace(settled);
    // Its own answer costs nothing, so it comes first once this node has opened.
    if (std::ranges::count(quickest_, self_) == 0) turn.send(self_, question());
    began_at_ = turn.now;
    ask_more_at_ = turn.now + std::clamp(3 * usual_, kPatienceMin, kPatienceMax);
    asks_all_ = false;
    asked_.clear();
    ask(turn);
  } else if (passage_->move_to(settled)) {
    asked_.clear();
    ask(turn);
  }
  while (turn.is_due(ask_more_at_)) {
    if (std::exchange(asks_all_, true)) asked_.clear();
    ask_more_at_ = turn.now + kPatienceMax;
    ask(turn);
  }
}

void Barrier::start_over(uint64_t boot) {
  boot_ = boot;
  passage_.reset();
  answered_.clear();
}

}  // namespace weir::board
