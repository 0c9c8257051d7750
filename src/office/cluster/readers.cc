#include "office/cluster/readers.h"

#include <algorithm>

namespace weir::office {
namespace {

// Least for a replica that can answer soonest: open, lately heard from, and without a gap.
auto handicap(const Roster& roster, const NodeName& node, const std::string& source) {
  const ReplicaReport* report = roster.replica_on(node, source);
  return std::tuple(!roster.is_open(node, source),
                    roster.silent_for(node) > 3 * Roster::kReportEvery,
                    report == nullptr || report->chain.state != ChainState::live,
                    report == nullptr || report->copies_later);
}

}  // namespace

std::vector<SourceLocation> rank_readers(const Directory& directory,
                                         const std::map<NodeName, NodeRecord>& nodes,
                                         const Roster& roster) {
  std::vector<SourceLocation> locations;
  std::map<NodeName, size_t> times_first;
  for (const auto& [source, record] : directory.sources) {
    // The shares ignore health, so that one chain's trouble moves no other's reads.
    std::vector<NodeName> replicas = record.placement.replicas;
    std::ranges::stable_sort(replicas, {}, [&](const NodeName& node) { return times_first[node]; });
    if (!replicas.empty()) ++times_first[replicas.front()];
    std::ranges::stable_sort(replicas, {}, [&, &source = source](const NodeName& node) {
      return handicap(roster, node, source);
    });
    SourceLocation& location = locations.emplace_back(SourceLocation{source});
    for (const NodeName& node : replicas) location.replicas.push_back({node, nodes.at(node).url});
  }
  return locations;
}

}  // namespace weir::office
