// The one way in which a board is sent or stored: as what tells it from another board
// (docs/internals/formats/board.md). A whole board is a delta from the blank one.
#pragma once

#include "base/status.h"
#include "board/board.h"

namespace weir::board {

struct Delta {
  struct NewDirectory {
    uint64_t version = 0;
    uint64_t kept = 0;  // so many of the earlier entries stay
    std::vector<SharedBytes> added;
  };

  BoardId from;
  BoardId to;
  std::optional<Roster> roster;
  std::optional<NewDirectory> directory;
  std::vector<std::pair<uint64_t, Chain>> chains;  // by place
  std::vector<std::pair<uint64_t, Point>> points;  // of the chains in which nothing else differs
};

// Any two boards will do. Where `from` has a chain that `to` lacks, it gives the whole board.
Delta delta_between(const Board& from, const Board& to);
// `from` has the id that the delta names. A delta that does not fit it is `corrupt`.
Result<BoardPtr> apply(const Delta& delta, const Board& from);

// Gives `draft` its id. The digest covers `parent` and all that differs from it.
BoardPtr seal(Board draft, Term term, uint64_t number, const Board& parent);

}  // namespace weir::board
