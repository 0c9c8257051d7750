// What the office changes on a board. All of one edit takes effect together.
#pragma once

#include "base/status.h"
#include "board/board.h"

namespace weir::board {

struct ChainEdit {
  std::string name;  // a chain that the board lacks is added
  std::optional<std::vector<NodeName>> replicas;
  uint64_t ruling = 0;  // it never falls
  // Only with a higher ruling: the point that all later ones must lead through, if an operator has
  // set rows or a `complete_through` aside.
  std::optional<Point> point;
  // The same: what was shown is given up, and the chain is inherited anew.
  bool forgets_point = false;
};

struct Edit {
  SharedBytes directory_entry;  // may be null
  bool is_whole_directory = false;
  std::optional<Members> members;  // all of them. Their boot ids are ignored
  std::vector<ChainEdit> chains;
  uint64_t directory_version = 0;  // of a whole directory that skips some
};

// Leaves `draft` half changed if the edit is `invalid`.
Status apply(const Edit& edit, Board& draft);

// What a node brings to the founding of an office: its settings, a backup, or what a release
// without a board has left. The founding hears all the keepers and most of the members, and takes
// the highest version.
struct Seed {
  Members members;
  Nodes keepers;  // the first, and so those that must all be there
  uint64_t directory_version = 0;
  SharedBytes directory;
  std::vector<Chain> chains;  // `inherited` unless they are known to be empty
};

BoardPtr board_of(const Seed& seed);

}  // namespace weir::board
