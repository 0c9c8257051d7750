// Three real plant nodes, their clients, and the ledger of what those clients were told.
#pragma once

#include <deque>

#include "plant/plant.h"
#include "sim/crossing.h"
#include "sim/ledger.h"
#include "sim/site.h"

namespace weir::sim {

class Substation {
 public:
  // The whole plant at one instant. The default is a plant that is built anew.
  struct Backup {
    Site::Images images = Site::Images(3);
    Ledger ledger;
    Views views;
    Duration taken_at{};
    bool had_filled_disk = false;
  };

  // Its nodes are called `name` plus a letter, and are not yet started.
  Substation(Run& run, const std::string& source, const std::string& name, const Budget& budget,
             Crossing& crossing, const Backup& backup);
  ~Substation();

  Site& site() { return site_; }
  Ledger& ledger() { return ledger_; }
  const Ledger& ledger() const { return ledger_; }
  const Views& views() const { return views_.at(Position{}); }
  // How far each running node has dropped history, which only a full disk allows. Lowest first.
  std::multiset<Position> floors() const;
  // Whether some history is on no node: all have dropped it, or its last copy has rotted.
  bool has_lost_history() const;
  // Whether no sender says that catching up would take longer than the budget.
  bool keeps_its_budget() const;
  bool awaits_an_answer() const { return awaited_.use_count() > 1; }
  Backup backup() const {
    return {site_.images(), ledger_, views(), run_.now(), site_.has_filled_disk()};
  }

  // A write, a deletion or a read through any node. Its outcome is judged when it comes.
  void make_request();
  // Pauses a node for longer than a write lives, with one in its socket.
  void freeze_on_a_write();
  // Waits until every node has saved a write and shown it. Returns what the last one has.
  std::optional<View> settle(Duration limit);
  // What the operator does with a code from the office.
  void resend(const std::string& code);
  // The files that `weir export` saves at some node, if that has the range. Without a code, of all.
  std::vector<SharedBytes> export_range(const std::string& asked = {});
  // As a snapshot of every machine with its memory. Its clients go away, and Site::wake resumes it.
  void suspend();

 private:
  class Node;

  void time_the_senders();
  void watch_floors();
  void check(const Node& node);
  void write_or_retry(Node& node, RequestId id, const Effects& effects);
  void write(Node& node, RequestId id, Effects effects, Callback<> saved);
  void erase(Node& node);
  void submit(Node& node, RequestId id, Effects effects, SharedBytes entry, Callback<> saved);
  bool has_rotten_last_copy(const Node& node) const;
  bool awaits_rotten_last_copy(const Node& node) const;
  void remove_damaged_last_copies(Node& node);
  bool read_above_damage(const Node& node, const Snapshot& snapshot, Duration began);
  void read(Node& node, Callback<const View&> seen);

  Run& run_;
  Duration eviction_age_;
  Duration outage_;
  // How long there has been a leader at most, and what that was before each position was made.
  Duration led_for_{};
  std::map<Position, Duration> led_for_before_;  // by the last position of each run
  std::optional<Duration> timed_at_;
  bool was_led_ = false;
  bool restored_;         // with files of unknown age
  bool had_filled_disk_;  // before its backup
  bool offers_go_wrong_;
  Site site_;
  std::vector<std::unique_ptr<Node>> nodes_;
  Ledger ledger_;
  std::shared_ptr<int> awaited_ = std::make_shared<int>();  // each open request holds a share
  std::map<Position, Views> views_;                  // by the floor of the node that showed them
  const Node* refused_for_damage_ = nullptr;         // the last to refuse only what has rotted
  std::map<Position, RequestId> newest_request_by_;  // no later one is in the history up to there
  Lifetime retries_;
  Lifetime lifetime_;
};

}  // namespace weir::sim
