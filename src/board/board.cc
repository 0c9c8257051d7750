#include "board/board.h"

namespace weir::board {

Nodes Keepers::all() const {
  Nodes nodes = present;
  nodes.insert(former.begin(), former.end());
  return nodes;
}

Nodes Board::nodes() const {
  Nodes nodes = keepers().all();
  for (const auto& [node, member] : roster->members) nodes.insert(node);
  return nodes;
}

bool Board::opens(const NodeName& node, uint64_t boot) const {
  const auto member = roster->members.find(node);
  return member != roster->members.end() && member->second.boot == boot;
}

const BoardPtr& blank_board() {
  static const BoardPtr kBlank = std::make_shared<const Board>();
  return kBlank;
}

}  // namespace weir::board
