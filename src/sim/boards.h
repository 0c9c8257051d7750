// All boards that any office node has taken to be settled, and the judge of each new one.
#pragma once

#include <map>

#include "base/status.h"
#include "board/board.h"

namespace weir::sim {

class Boards {
 public:
  // A violation unless the boards of one office, in the order of their ids, make one history:
  // - no two have one number, and the directory's version and each chain's ruling never fall;
  // - under one ruling, no point or time goes back, and a position has one hash;
  // - a chain that has had a point is inherited again only by a ruling.
  Status judge(const board::Board& settled);
  // The office has been restored.
  void forget() { boards_.clear(); }

 private:
  std::map<std::pair<uint64_t, board::BoardId>, board::Board> boards_;  // by office
};

}  // namespace weir::sim
