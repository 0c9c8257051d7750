// The whole office as one node sees it, put together from all nodes' reports.
#pragma once

#include "base/metrics.h"
#include "office/cluster/chain_report.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"
#include "office/status/copy_progress.h"
#include "office/status/losses.h"

namespace weir::office {

// The alarm of a chain in the first seconds after its replicas start. It is shown, but not raised.
inline constexpr std::string_view kNotYetHeard = "not_yet_heard";

// Replicas learn these from the plant's files, and forget them when they restart.
bool comes_by_the_link(const Alarm& alarm);

struct ReplicaView {
  NodeName node;
  std::string http;
  bool joining = false;
  std::optional<ReplicaState> state;  // empty if down
  Position position;
  bool copies_later = false;  // it is the third copy (replica/third_copy.h)
  std::optional<CopyProgress> copy;
};

struct ChainView {
  std::string source;
  Position applied;
  uint64_t lineage = 0;
  uint64_t stored_bytes = 0;
  ChainReport report;  // its alarms include those of each replica
  std::vector<ReplicaView> replicas;
  uint64_t placement_version = 0;
  std::vector<BreakRecord> breaks;
  std::vector<std::string> keys;
  uint64_t cold_bytes = 0;
};

// The part of a node's report that is shown.
struct NodeHealth {
  std::string version;
  bool votes = false;
  DiskSpace disk;
  std::optional<double> disk_days_left;
  uint64_t landing_files = 0;
  std::map<std::string, uint64_t> files;  // by outcome
  std::vector<Alarm> alarms;
};

struct NodeView {
  NodeName name;
  std::string http;
  std::string state;
  size_t chains = 0;
  std::optional<NodeHealth> report;  // empty if down
  std::optional<Alarm> down_alarm;
  bool is_awaited = false;  // this node has only just started, and has not heard that one yet
  std::string zone;
};

struct Overview {
  NodeName node;
  int64_t wall_ns = 0;
  uint64_t directory_version = 0;
  NodeName leader;  // the board's clerk; empty if there is none
  std::set<NodeName> keepers;
  std::vector<Alarm> alarms;
  std::vector<NodeView> nodes;
  std::vector<ChainView> chains;
  std::vector<PossibleLoss> losses;
};

// `nodes` are the directory's, with this node's own addresses for them. With `only_source`, the
// other chains are left out.
Overview survey(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
                const Roster& roster, std::string_view only_source = {});

// The two parts of that. The first does not count each node's chains.
Overview survey_nodes(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
                      const Roster& roster);
ChainView survey_chain(const std::string& source, const Directory& directory,
                       const std::map<NodeName, NodeRecord>& nodes, const Roster& roster);

void report(const Overview& overview, Metrics& metrics);

}  // namespace weir::office
