// One office node's part in the board (docs/internals/board.md). It performs what Core asks for.
//
//     WEIR_ASSIGN(auto node, board::Node::open(environment, {.folder = "/data/board"}));
//     node->start(seed, [](const Board& before, const Board& settled) { ... });
//     node->report("s01", report);                        // whenever that replica has synced more
//     node->pass_barrier([](Result<BoardPtr> board) {});  // once for each statement
//
// Methods run on the loop unless they say otherwise. The node must outlive the loop's tasks.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "base/environment.h"
#include "base/timer.h"
#include "board/core.h"
#include "board/queue.h"
#include "board/storage.h"

namespace weir::board {

// Another clerk, or this one in a new term, has gone on without the edit.
inline constexpr ErrorMaker<absl::StatusCode::kAborted> not_made;

class Node {
 public:
  struct Options {
    std::string folder;
    // It has no peer from which to get a damaged board again, so damage fails `open`.
    bool is_alone = false;
    Timing timing;
    Duration barrier_timeout = 3s;
  };
  // Runs for each board that the node learns to be settled. It may skip some. `before` is the one
  // of the last call, and blank at first.
  using Listener = std::function<void(const Board& before, const Board& settled)>;
  // Makes an edit to the board that it is to follow directly. An error goes to the edit's `done`.
  using Planner = absl::AnyInvocable<Result<Edit>(const Board& last, const Tally& tally)>;

  struct State {
    bool is_open = false;
    bool is_clerk = false;  // and has taken over
    bool hears_clerk = false;
    Status disk;      // why the last write failed
    Nodes strangers;  // that have lately spoken for another office
  };

  // Blocks on the disk. From any thread.
  static Result<std::unique_ptr<Node>> open(Environment environment, Options options);
  // The same in two steps, for an owner whose other parts refer to the node.
  Node(Environment environment, Options options);
  Status load();

  // What `open` has found. It may be old, or never have been settled.
  const BoardPtr& found() const { return found_.board; }
  // The node takes no part before this: barriers wait, and `override_quorum` may not be called.
  // `seed` counts only if it has no board from a clerk.
  void start(const std::optional<Seed>& seed, Listener listener);

  // From any thread that holds no lock which a task takes. `done` runs on the loop, and must be
  // quick. Its board is no older than that of any barrier, on any node, that had ended before this
  // call. All who wait share one round of messages. It gives `unavailable` after the timeout.
  void pass_barrier(Callback<Result<BoardPtr>> done);
  // From any thread: the latest settled board that this node knows, or the blank one. Most barriers
  // give just that one, so a statement may begin its scan with it, and check afterward.
  BoardPtr latest() const { return latest_.load(); }

  // Call it when the replica has synced more, has applied a ruling or has become whole. Call it
  // also when the board gets a `point` or `asked` that the last report omits, or a point that it
  // lacks.
  void report(const std::string& chain, Report report);
  // The replica has closed. Its last report must not count for a later one on this node.
  void withdraw(const std::string& chain);

  // For the clerk. `done` gets a board with the edit, once every later statement will see it. After
  // `unavailable`, the edit may yet take effect. After `not_made`, it never will.
  void edit(Planner planner, Callback<Result<BoardPtr>> done);

  // The machine may have been reverted with its memory. The node is gated, as after a start.
  void doubt_disk();
  // An unfit node is replaced as keeper, and as clerk. A failing disk makes it so by itself.
  void set_ailing(bool is_ailing);
  // Meanwhile this keeper answers no barrier, since it knows of something that no board has yet.
  void set_withholding(bool withholds) { withholds_ = withholds; }
  // Unless it may, the node founds no office from its seed, but by an override.
  void set_may_found(bool may_found) { may_found_ = may_found; }
  // Hands over what the office could miss. Call it until it is true, or for a few seconds.
  bool prepare_to_stop();
  // An operator's way out of the loss of a quorum: this node takes over from the highest board that
  // the `survivors` have, and makes them the keepers. What only the others had is lost, so a read
  // may go back and a revocation may be undone. Should those return as a majority that cannot reach
  // the survivors, they go on as a second office.
  void override_quorum(Nodes survivors);

  State state() const;

 private:
  struct Editing {
    Planner planner;
    Callback<Result<BoardPtr>> done;
    std::optional<BoardId> proposed;
    SharedBytes entry;  // that it adds to the directory, as that version
    uint64_t version = 0;
    std::optional<Duration> in_doubt_since;
  };

  uint64_t draw_boot();

  void turn();
  void turn_soon();
  void send(std::vector<Outgoing> mail);
  void wake_at(Duration time);
  void write();
  void tell_listener();
  bool advance_edits();
  std::optional<Status> outcome_of(Editing& editing);

  Environment environment_;
  Runtime& runtime_;
  const Options options_;
  Storage storage_;  // on its lane, once the node has started
  Kept found_;
  std::optional<Core> core_;
  std::map<std::string, Report> early_reports_;  // until it starts
  Listener listener_;
  BoardPtr told_ = blank_board();
  std::atomic<BoardPtr> latest_{blank_board()};

  Queue queue_;
  std::deque<Editing> edits_;
  Timer timer_;
  Duration timer_at_ = Duration::max();
  std::optional<Duration> writing_since_;
  Duration write_at_ = kLongAgo;
  Status disk_;
  bool is_ailing_ = false;
  bool withholds_ = false;
  bool may_found_ = true;
  bool is_turning_ = false;
  bool turns_again_ = false;
};

}  // namespace weir::board
