// This node's part in the board (docs/internals/board.md), joined to its copy of the directory.
//
// The node adopts a board's directory once that board has passed a barrier. So whatever it does by
// that directory, such as hiding expired rows, every later statement knows of.
#pragma once

#include "board/node.h"
#include "office/cluster/directory_copy.h"
#include "office/control/board_directory.h"

namespace weir::office {

// Methods run on the loop unless they say otherwise.
class OfficeBoard {
 public:
  using Done = Callback<Result<board::BoardPtr>>;
  // When the caller checks its client's token. If before, a revocation meanwhile fails the barrier.
  enum class Token : uint8_t { checked_before, checked_after };

  // All that it is given must outlive it.
  OfficeBoard(Environment environment, const OfficeOptions& options, DirectoryCopy& copy,
              Roster& roster);
  // Before all else. Blocks on the disk.
  Status load();

  board::Node& node() { return node_; }
  const board::Node& node() const { return node_; }
  // The node's directory may be ahead of those boards, or behind.
  void watch(board::Node::Listener listener) { listeners_.push_back(std::move(listener)); }
  // That of `node().latest()`.
  const Directory& settled_directory() const { return settled_.get(); }

  // As board::Node::pass_barrier, from any thread. While `done` runs, the node's directory is that
  // board's.
  void pass_barrier(Token token, Done done);
  // Whether another node could stop now, as far as this one is concerned.
  bool can_stand_in() const;
  // As board::Node::override_quorum, with the members that are up. Refused unless this node waits.
  Status override_quorum();
  std::vector<Alarm> alarms() const;

  void tick();
  // Call it as soon as the directory has changed.
  void adopt();

 private:
  struct Request {
    Done done;
    std::optional<uint64_t> revocations;  // at its beginning, if a further one fails it
    std::optional<Duration> deadline;     // once it has had to wait
    board::BoardPtr passed;               // null if it needs another barrier
  };

  void start();
  void take_settled(const board::Board& before, const board::Board& settled);
  void take_passed(const board::BoardPtr& passed);
  void send(Request request);
  void finish_or_wait(Request request);
  void keep_in_step();
  Status why_unconfirmed() const;

  FileSystem& fs_;
  Runtime& runtime_;
  const NodeName self_;
  DirectoryCopy& copy_;
  Roster& roster_;
  const board::Node::Options options_;
  board::Node node_;
  std::vector<board::Node::Listener> listeners_;
  BoardDirectory settled_;
  BoardDirectory passed_;
  board::BoardPtr last_passed_ = board::blank_board();
  std::vector<Request> waiting_;
  TokenChanges tokens_;  // as of the last `adopt`
  std::atomic<uint64_t> revocations_ = 0;
  std::atomic<bool> has_started_ = false;
  bool is_checking_ = false;  // a barrier of its own is under way
  Duration in_step_at_;       // when the last of those that passed began, or the node started
};

}  // namespace weir::office
