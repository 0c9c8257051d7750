// The other nodes, as far as their reports and the latest board show them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "base/runtime.h"
#include "board/board.h"
#include "office/cluster/report.h"

namespace weir::office {

class Roster {
 public:
  static constexpr Duration kReportEvery = 100ms;
  static constexpr Duration kDownAfter = 3s;
  static constexpr Duration kStuckAfter = 30s;

  explicit Roster(Duration now) : started_(now), now_(now) {}
  // With a clock, it knows even before the next tick that this node has stood still.
  explicit Roster(const Runtime& clock) : clock_(&clock), started_(clock.now()), now_(started_) {}

  // Time in which this node did not run is nobody else's silence.
  void tick(Duration now);
  // Notes that a report of this node's with that number is about to go out.
  void note_own_report(uint64_t sequence);
  // Ignores a report that was overtaken, and one of changes that follows none of that process.
  // `echo` is what came with it.
  void record(const NodeName& node, NodeReport report, const Echo& echo = {});
  Echo echo_for(const NodeName& node) const;
  // The chains of which a report has had news since the last call: another gist, or a replica that
  // has come or gone.
  std::set<std::string> take_news() { return std::exchange(news_, {}); }
  // False if this node has stood still, and that node's last report may therefore be much older
  // than it seems.
  bool is_heard_since_waking(const NodeName& node) const;
  // Among the nodes that are up.
  uint64_t latest_directory_version() const;

  // The most time that can have passed since the node made the last report after which this one had
  // all its changes. That includes its way here, and any time in which this node did not run.
  Duration age_of(const NodeName& node) const;
  // False if this machine may have been suspended since, for a time that its clock omits.
  bool is_age_known(const NodeName& node) const;

  // The last report, unless the node is down. Its `replicas` are empty.
  const NodeReport* report_of(const NodeName& node) const;
  const ReplicaReport* replica_on(const NodeName& node, const std::string& source) const;
  // The same, however long ago that report came.
  const NodeReport* last_report_of(const NodeName& node) const;
  const ReplicaReport* last_replica_on(const NodeName& node, const std::string& source) const;
  std::shared_ptr<const ReplicaReport> share_last_replica_on(const NodeName& node,
                                                             const std::string& source) const;
  void for_each_replica_on(
      const NodeName& node,
      absl::FunctionRef<void(const std::string& source, const ReplicaReport&)> visit) const;
  bool is_up(const NodeName& node) const { return report_of(node) != nullptr; }
  // Whether the node is up, and has that version of the directory, or a later one, on its disk.
  bool has_directory(const NodeName& node, uint64_t version) const {
    const NodeReport* report = report_of(node);
    return report != nullptr && !report->directory_unsaved && report->directory_version >= version;
  }
  // Those that have ever reported, in order.
  std::vector<NodeName> nodes() const;
  Room room_of(const NodeName& node) const { return is_up(node) ? report_of(node)->room : Room{}; }
  bool is_open(const NodeName& node, const std::string& source) const;
  // Since this node started, if never heard.
  Duration silent_for(const NodeName& node) const;

  // This node's latest settled board, or until it has one, the board that it found on its disk.
  void follow(board::BoardPtr board) { board_ = std::move(board); }
  const board::Board& board() const { return *board_; }
  // Null if that board lacks it.
  const board::Chain* chain(const std::string& source) const { return board_->chains.find(source); }
  // This node has passed a barrier that began then, and has adopted that board's directory.
  void note_in_step(Duration began) { in_step_at_ = began; }
  // Whether such a barrier began less than kDownAfter ago.
  bool is_in_step() const;

  // Call it every tick, with the version of this node's directory.
  void note_laggards(uint64_t directory_version);
  // How long a node that is up has had a write hanging, or an older directory than this node.
  Duration stuck_for(const NodeName& node) const;
  bool is_stuck(const NodeName& node) const { return stuck_for(node) >= kStuckAfter; }
  // Whether a stuck node goes on telling of a fork that one of `rulings` has ended.
  bool is_stuck_in_fork(const NodeName& node, const std::string& source, uint64_t rulings) const;
  // How long a replica that is up has reported one position.
  Duration still_for(const NodeName& node, const std::string& source) const;

 private:
  struct Listed {
    std::shared_ptr<const ReplicaReport> replica;
    Duration moved_at{};
  };
  struct Entry {
    Entry() = default;
    Entry(const Entry&) = delete;

    NodeReport report;
    Duration heard{};
    Duration came_at{};  // by the clock, which `heard` is not
    uint64_t echo = 0;
    // The least that this node's monotonic clock is ahead of that one's, if an echo has shown it.
    std::optional<Duration> clock_lead;
    bool lacks_changes = false;
    Duration whole_as_of{};  // by this node's clock
    absl::flat_hash_map<std::string, Listed> replicas;
  };

  static constexpr Duration kAbsentAfter = 5 * kReportEvery;

  const Entry* find(const NodeName& node) const;
  const Entry* find_up(const NodeName& node) const;
  static const Listed* listed_in(const Entry* entry, const std::string& source);
  Duration clock_now() const { return clock_ == nullptr ? now_ : clock_->now(); }
  Duration made_at_least(Entry& entry, const NodeReport& report, const Echo& echo) const;
  void list_replicas(Entry& entry, NodeReport& report);
  // The monotonic clock stands still in a suspended machine, but the wall clock mostly goes on.
  bool may_have_slept() const;

  const Runtime* clock_ = nullptr;
  std::optional<int64_t> wall_ns_;  // at `now_`
  Duration started_;
  Duration now_;
  std::map<uint64_t, Duration> sent_at_;  // this node's last reports, by number
  uint64_t woke_before_ = 0;   // the number of this node's first report since it stood still
  uint64_t slept_before_ = 0;  // the same, since its clock may have
  Duration awake_since_ = Duration::min();  // by the clock, since it may have stood still
  std::optional<Duration> in_step_at_;
  board::BoardPtr board_ = board::blank_board();
  std::set<std::string> news_;
  std::map<NodeName, Entry> entries_;
  absl::flat_hash_map<NodeName, const Entry*> by_name_;  // the same
  std::map<NodeName, Duration> lagging_since_;
};

}  // namespace weir::office
