// A board is one version of all that the office agrees on (docs/internals/board.md): its members,
// its keepers, its directory, and how much it shows of each chain. A board never changes once it
// has an id, so any thread may read it.
#pragma once

#include <map>
#include <set>

#include "base/bytes.h"
#include "board/chain.h"

namespace weir::board {

using Nodes = std::set<NodeName>;

// One clerk's time in office. No two processes have a term in common.
struct Term {
  uint64_t count = 0;
  uint64_t boot = 0;  // the clerk's

  auto operator<=>(const Term&) const = default;
};

// Of two settled boards, the one with the higher id descends from the other.
struct BoardId {
  Term term;
  uint64_t number = 0;  // from 1 in each term
  uint64_t digest = 0;  // tells apart what a reverted clerk has proposed under one number

  bool has_number_of(const BoardId& other) const {
    return term == other.term && number == other.number;
  }
  bool is_after(const BoardId& other) const { return *this > other && !has_number_of(other); }
  auto operator<=>(const BoardId&) const = default;
};

struct Keepers {
  Nodes present;
  Nodes former;  // while the keepers change. Every count is then made in both sets

  bool is_joint() const { return !former.empty(); }
  bool has(const NodeName& node) const { return present.contains(node) || former.contains(node); }
  Nodes all() const;
  bool operator==(const Keepers&) const = default;
};

struct Member {
  std::string zone;         // nodes that may fail together. Empty if it shares none
  bool is_leaving = false;  // it is to be neither keeper nor clerk
  uint64_t boot = 0;        // the process that this board opens

  bool operator==(const Member&) const = default;
};

using Members = std::map<NodeName, Member>;

struct Roster {
  Members members;
  Keepers keepers;
  NodeName clerk;  // who proposed the board
  // Random, and the same for all of an office's life. It is 0 until a board has been settled, and
  // such a board is taken over only as at the founding.
  uint64_t office = 0;
  uint64_t founder = 0;  // the boot id that becomes `office`
  // The last term that went on though most keepers had lost their disks, or were given up. Boards
  // may have been lost then.
  Term doubted;

  bool operator==(const Roster&) const = default;
};

// The office's directory, which the board carries and does not read: a whole one, and then changes.
struct Directory {
  uint64_t version = 0;  // of the last entry. Each entry raises it by one
  std::vector<SharedBytes> entries;
};

struct Board {
  BoardId id;
  std::shared_ptr<const Roster> roster = std::make_shared<Roster>();
  std::shared_ptr<const Directory> directory = std::make_shared<Directory>();
  Chains chains;

  const Keepers& keepers() const { return roster->keepers; }
  bool is_founded() const { return roster->office != 0; }
  Nodes nodes() const;  // the members, and any keeper that no longer is one
  bool opens(const NodeName& node, uint64_t boot) const;
};

using BoardPtr = std::shared_ptr<const Board>;

// What a node has on an empty disk. Its id is lower than any other.
const BoardPtr& blank_board();

}  // namespace weir::board
