#include "office/cluster/report_pace.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr size_t kSmallOfficeMax = 8;
// Well inside the second of silence after which a replica gives up on a peer.
constexpr uint64_t kTicksPerSlowReport = 4;

bool is_calm(const ReplicaReport* replica) {
  return replica != nullptr && replica->state == ReplicaState::open &&
         replica->chain.gaps.empty() && !replica->copies_later;
}

// A chain's replicas while any has work to do, the replicas that packets wait for, and the nodes
// that choose packets for this one.
std::set<NodeName> close_partners(const NodeReport& report, const Directory& directory,
                                  const Roster& roster) {
  std::set<NodeName> partners;
  for (const auto& [source, replica] : report.replicas) {
    const auto record = directory.sources.find(source);
    if (record == directory.sources.end()) continue;
    const std::vector<NodeName> holders = record->second.placement.holders();
    const auto works = [&, &source = source](const NodeName& node) {
      return roster.is_up(node) && !is_calm(roster.replica_on(node, source));
    };
    if (std::ranges::any_of(holders, works)) partners.insert(holders.begin(), holders.end());
  }
  for (const auto& [source, replicas] : report.queued_bytes) {
    for (const auto& [node, bytes] : replicas) partners.insert(node);
  }
  const auto is_held = [&](const std::string& source) { return report.replicas.contains(source); };
  for (const auto& [node, record] : directory.nodes) {
    const NodeReport* theirs = roster.report_of(node);
    if (theirs != nullptr && std::ranges::any_of(theirs->landing, is_held)) partners.insert(node);
  }
  return partners;
}

}  // namespace

std::vector<NodeName> due_for(const NodeReport& report, const NodeName& self,
                              const Directory& directory, const Roster& roster) {
  // Commands go only to a leader that has just been heard from.
  const bool to_all = directory.nodes.size() <= kSmallOfficeMax || report.leads;
  const std::set<NodeName> partners =
      to_all ? std::set<NodeName>() : close_partners(report, directory, roster);
  std::vector<NodeName> due;
  for (const auto& [node, record] : directory.nodes) {
    // Reports to a silent node only pile up, so they slow down until it speaks.
    const bool close =
        (to_all || partners.contains(node)) && roster.silent_for(node) < Roster::kDownAfter;
    if (node != self && (close || report.sequence % kTicksPerSlowReport == 1)) due.push_back(node);
  }
  return due;
}

Duration report_interval_max(const Directory& directory) {
  return Roster::kReportEvery *
         (directory.nodes.size() <= kSmallOfficeMax ? 1 : kTicksPerSlowReport);
}

}  // namespace weir::office
