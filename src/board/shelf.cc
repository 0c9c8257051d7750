#include "board/shelf.h"

#include <algorithm>

namespace weir::board {
namespace {

// Five seconds of a busy office. Boards share most of their memory.
constexpr size_t kBoardsMax = 256;
constexpr Duration kTakenForLostAfter = 200ms;

}  // namespace

void Shelf::add(BoardPtr settled) {
  WEIR_CHECK(boards_.empty() || boards_.back()->id < settled->id);
  if (boards_.size() == kBoardsMax) boards_.pop_front();
  boards_.push_back(std::move(settled));
}

BoardPtr Shelf::find(const BoardId& id) const {
  if (id == BoardId{}) return blank_board();
  const auto found = std::ranges::lower_bound(boards_, id, {}, &Board::id);
  return found != boards_.end() && (*found)->id == id ? *found : nullptr;
}

Delta Shelf::delta_for(const BoardId& has, const Board& board) const {
  const BoardPtr from = find(has);
  return delta_between(from ? *from : *blank_board(), board);
}

bool Shelf::update(const NodeName& peer, BoardId has, Turn& turn) {
  if (boards_.empty() || has >= boards_.back()->id) return false;
  Sent& sent = sent_[peer];
  if (turn.now < sent.since + kTakenForLostAfter) {
    has = std::max(has, sent.id);
  } else {
    sent.since = turn.now;
  }
  if (has >= boards_.back()->id) return false;
  sent.id = boards_.back()->id;
  turn.send(peer, Settled{delta_for(has, *boards_.back())});
  return true;
}

}  // namespace weir::board
