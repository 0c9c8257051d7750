// What one node remembers for the office. Every node has a Keeper, whether or not the present board
// counts its votes. It does no I/O: its owner writes `kept()` to the disk, and then calls `synced`.
//
// A starting node cannot tell whether its disk is old, so it is gated. It opens once its disk has a
// settled board that names its boot id. That board was proposed after the start, so it descends
// from every board that this node may have helped to settle and then forgotten.
#pragma once

#include "board/board.h"

namespace weir::board {

// Must reach the disk as one.
struct Kept {
  Term promise;  // it accepts no board of a lower term
  BoardPtr board = blank_board();
  // The disk was empty, and the node has not opened since. Boards that it has been sent meanwhile
  // do not end that, since they may be stale.
  bool is_empty = true;

  bool operator==(const Kept& other) const {
    return promise == other.promise && board->id == other.board->id && is_empty == other.is_empty;
  }
};

// A keeper's only answer to a clerk. It tells what is on the disk.
struct Vote {
  uint64_t boot = 0;
  bool is_open = false;
  Term promise;
  BoardId board;
  bool is_empty = false;

  bool operator==(const Vote&) const = default;
};

class Keeper {
 public:
  Keeper(NodeName self, uint64_t boot, Kept on_disk)
      : self_(std::move(self)), boot_(boot), kept_(on_disk), on_disk_(std::move(on_disk)) {}

  // Each does nothing if the keeper is bound by a higher term, or has a later board.
  void promise(Term term);
  void accept(const BoardPtr& proposed);
  // Takes a board that is known to be settled. False if it has that one, or a later one.
  bool learn(const BoardPtr& settled);
  // Keeps the latest settled board, which it otherwise does only where it must.
  void keep_settled();

  const Kept& kept() const { return kept_; }
  const Kept& on_disk() const { return on_disk_; }
  // `kept` is what `kept()` gave when that write began.
  void synced(Kept kept);
  // The disk may be old after all. The keeper is gated again, under a new boot id.
  void doubt(uint64_t boot);

  uint64_t boot() const { return boot_; }
  bool is_open() const { return is_open_; }
  Vote vote() const;
  // The latest board that it knows to be settled. Blank after a start.
  const BoardPtr& settled() const { return settled_; }
  // Its answer to a barrier. A gated keeper has none.
  std::optional<BoardId> shown() const;

  bool operator==(const Keeper&) const = default;

 private:
  void open_if_due();

  NodeName self_;
  uint64_t boot_;
  Kept kept_;
  Kept on_disk_;
  BoardPtr settled_ = blank_board();
  std::optional<BoardId> opens_at_;  // the first settled board that named this boot
  bool is_open_ = false;
};

}  // namespace weir::board
