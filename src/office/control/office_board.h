// This node's part in the board (docs/internals/board.md), joined to its copy of the directory.
#pragma once

#include "board/node.h"
#include "office/cluster/directory_copy.h"
#include "office/control/board_directory.h"

namespace weir::office {

// Methods run on the loop unless they say otherwise.
class OfficeBoard {
 public:
  // All that it is given must outlive it.
  OfficeBoard(Environment environment, const OfficeOptions& options, const DirectoryCopy& copy);
  // Before all else. Blocks on the disk.
  Status load() { return node_.load(); }

  board::Node& node() { return node_; }
  const board::Node& node() const { return node_; }
  // Call it before the loop runs. The node's directory may be ahead of those boards, or behind.
  void watch(board::Node::Listener listener) { listeners_.push_back(std::move(listener)); }

  // As board::Node::pass_barrier, from any thread. But `done` runs only once this node has adopted
  // that board's directory, or a later one.
  void pass_barrier(Callback<Result<board::BoardPtr>> done);

  void tick();
  // Call it as soon as the directory has changed.
  void adopt();

 private:
  struct Waiting {
    board::BoardPtr passed;  // null until the node has started
    Callback<Result<board::BoardPtr>> done;
    Duration deadline{};
  };

  void start();
  void wait(board::BoardPtr passed, Callback<Result<board::BoardPtr>> done);
  void end_waits();
  void copy_directory();

  Runtime& runtime_;
  const DirectoryCopy& copy_;
  board::Node node_;
  std::vector<board::Node::Listener> listeners_;
  BoardDirectory carried_;
  std::vector<Waiting> waiting_;
  std::atomic<bool> has_started_ = false;
  bool is_copying_ = false;
};

}  // namespace weir::office
