// Watches all that a simulated office settles and shows, and notes the first broken promise.
#pragma once

#include "board/test_chain.h"

namespace weir::board {

class Ledger {
 public:
  struct Counts {
    size_t boards = 0;
    size_t terms = 0;
    size_t keeper_changes = 0;
    size_t twins = 0;
    size_t reads = 0;

    void operator+=(const Counts& more) {
      boards += more.boards;
      terms += more.terms;
      keeper_changes += more.keeper_changes;
      twins += more.twins;
      reads += more.reads;
    }
  };

  Ledger(const ModelChain& model, std::string chain) : model_(model), chain_(std::move(chain)) {}

  const std::string& fault() const { return fault_; }
  const Counts& counts() const { return counts_; }
  // The latest board that a statement has shown.
  const BoardPtr& ended() const { return ended_; }

  void fail(std::string fault) {
    if (fault_.empty()) fault_ = std::move(fault);
  }
  // What was shown before there was a board.
  void inherit(const Point& point) { inherited_ = point; }
  void note_holder(const NodeName& node, const ModelChain::Replica& replica) {
    held_[node].push_back(replica);
  }

  // The first that is sent of a proposal is a delta from its parent.
  void note_proposal(const BoardId& id, const BoardId& parent) {
    const auto [place, is_new] = parents_.emplace(id, parent);
    if (!is_new) return;
    const auto first = parents_.lower_bound({id.term, id.number, 0});
    const auto next = std::next(first);
    if (next != parents_.end() && next->first.has_number_of(id)) ++counts_.twins;
  }

  void note_settled(const BoardPtr& board) {
    if (board->id == BoardId{}) return;
    const auto [place, is_new] = settled_.emplace(board->id, board);
    if (!is_new) return;
    ++counts_.boards;
    counts_.terms += board->id.number == 1 ? 1 : 0;
    if (place != settled_.begin()) check_follows(*board, *std::prev(place)->second);
    if (std::next(place) != settled_.end()) check_follows(*std::next(place)->second, *board);
    check_point(*board->chains.find(chain_));
  }

  void note_read(const BoardPtr& board, const Board& floor) {
    ++counts_.reads;
    if (board->id < floor.id) fail("a read goes back");
    if (board->id > ended_->id) ended_ = board;
  }

 private:
  void check_follows(const Board& later, const Board& earlier) {
    BoardId id = later.id;
    while (id > earlier.id && parents_.contains(id)) id = parents_.at(id);
    if (id != earlier.id) return fail("two settled boards have parted");
    if (earlier.keepers().is_joint() && !later.keepers().is_joint()) ++counts_.keeper_changes;

    const Chain& before = *earlier.chains.find(chain_);
    const Chain& after = *later.chains.find(chain_);
    const bool is_ruled_back =
        before.ruling < ModelChain::kRulingForB && after.ruling >= ModelChain::kRulingForB;
    if (is_ruled_back) return;
    if (!model_.extends(after.point, before.point))
      fail("a point leaves the history that was shown");
    if (after.point.through_ns < before.point.through_ns) fail("complete_through goes back");
  }

  void check_point(const Chain& chain) {
    if (chain.standing == Standing::inherited) return;
    if (!model_.extends(chain.point, inherited_))
      fail("the board shows less than was shown before");
    if (model_.is_set_aside(chain)) fail("a history that was set aside is shown");
    if (ModelChain::overstates(chain.point)) fail("complete_through is overstated");
    if (chain.standing == Standing::lost)
      fail("a chain is called lost, though no disk has lost it");
    if (!checked_.emplace(chain.point.position, chain.point.hash).second ||
        model_.is_fork(chain.point))
      return;
    size_t copies = 0;
    bool has_whole = false;
    for (const NodeName& node : chain.replicas) {
      const std::vector<ModelChain::Replica>& states = held_[node];
      const auto has = [&](const ModelChain::Replica& one) { return model_.has(one, chain.point); };
      copies += std::ranges::any_of(states, has) ? 1 : 0;
      has_whole |=
          std::ranges::any_of(states, [&](const auto& one) { return has(one) && one.is_whole; });
    }
    if (copies < 2) fail("a point was never on two placed disks");
    if (!has_whole) fail("no replica could ever scan a point");
  }

  const ModelChain& model_;
  std::string chain_;
  std::string fault_;
  Counts counts_;
  Point inherited_;
  std::map<BoardId, BoardId> parents_;
  std::map<BoardId, BoardPtr> settled_;
  std::map<NodeName, std::vector<ModelChain::Replica>> held_;
  std::set<std::pair<Position, uint64_t>> checked_{{}};
  BoardPtr ended_ = blank_board();
};

}  // namespace weir::board
