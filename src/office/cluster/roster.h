// The other nodes, as far as their reports show them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/runtime.h"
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
  // Ignores a report that was overtaken. `echo` is the number of this node's last report that the
  // other had. A partial report adds to the last one, and is ignored while the node is down.
  void record(const NodeName& node, NodeReport report, uint64_t echo = 0);
  // By node, the number of its last report.
  std::map<NodeName, uint64_t> echoes() const;
  // False if this node has stood still, and that node's last report may therefore be much older
  // than it seems.
  bool is_heard_since_waking(const NodeName& node) const;
  // Among the nodes that are up.
  uint64_t latest_directory_version() const;

  // The last report, unless the node is down.
  const NodeReport* report_of(const NodeName& node) const;
  const ReplicaReport* replica_on(const NodeName& node, const std::string& source) const;
  // The same, however long ago that report came.
  const NodeReport* last_report_of(const NodeName& node) const;
  const ReplicaReport* last_replica_on(const NodeName& node, const std::string& source) const;
  bool is_up(const NodeName& node) const { return report_of(node) != nullptr; }
  // Whether the node is up, and has on its disk the directory that it reports.
  bool keeps_directory(const NodeName& node) const {
    return is_up(node) && !report_of(node)->directory_unsaved;
  }
  // Those that have ever reported, in order.
  std::vector<NodeName> nodes() const;
  Room room_of(const NodeName& node) const { return is_up(node) ? report_of(node)->room : Room{}; }
  bool is_open(const NodeName& node, const std::string& source) const;
  // Since this node started, if never heard.
  Duration silent_for(const NodeName& node) const;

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
    const ReplicaReport* replica = nullptr;
    Duration moved_at{};
  };
  struct Entry {
    Entry() = default;
    Entry(const Entry&) = delete;

    NodeReport report;
    Duration heard{};
    uint64_t echo = 0;
    // Those of `report`. Each replica looks its peers up dozens of times in a tick.
    absl::flat_hash_map<std::string, Listed> replicas;
  };

  static constexpr Duration kAbsentAfter = 5 * kReportEvery;

  const Entry* find(const NodeName& node) const;
  const Entry* find_up(const NodeName& node) const;
  static Listed listed_in(const Entry* entry, const std::string& source);
  // The monotonic clock stands still in a suspended machine, but the wall clock mostly goes on.
  bool may_have_slept() const;

  const Runtime* clock_ = nullptr;
  std::optional<int64_t> wall_ns_;  // at `now_`
  Duration started_;
  Duration now_;
  std::map<uint64_t, Duration> sent_at_;  // this node's last reports, by number
  uint64_t woke_before_ = 0;  // the number of this node's first report since it stood still
  std::map<NodeName, Entry> entries_;
  absl::flat_hash_map<NodeName, const Entry*> by_name_;  // the same
  std::map<NodeName, Duration> lagging_since_;
};

}  // namespace weir::office
