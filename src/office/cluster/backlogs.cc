#include "office/cluster/backlogs.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kSilenceMax = 1s;

// A node with more diodes has more to send, and less of its network left.
const NodeName& planned_third(const Placement& placement, const std::optional<NodeName>& landing,
                              const Roster& roster) {
  const auto diodes = [&](const NodeName& node) {
    return node != landing && roster.is_up(node) ? roster.report_of(node)->landing.size() : 0;
  };
  const NodeName& last = third_replica(placement, landing);
  const NodeName& busiest = *std::ranges::max_element(placement.replicas, {}, diodes);
  return diodes(busiest) > diodes(last) ? busiest : last;
}

}  // namespace

const NodeName& third_replica(const Placement& placement, const std::optional<NodeName>& landing) {
  const std::vector<NodeName>& replicas = placement.replicas;
  const auto first = std::ranges::find(replicas, landing);
  return first == replicas.begin() || first == replicas.end() ? replicas.back() : *std::prev(first);
}

std::optional<NodeName> third_copy_of(const std::string& source, const Placement& placement,
                                      const Roster& roster) {
  const std::optional<NodeName> landing = roster.landing_of(source);
  const auto queued = [&](const NodeName& node) { return roster.queued_bytes(source, node); };
  if (placement.replicas.size() < kReplicasPerChain) return std::nullopt;
  NodeName last = std::ranges::max(placement.replicas, {}, queued);
  if (queued(last) == 0) return std::nullopt;
  // Where all are equally slow, the plan keeps the nodes' loads even.
  const NodeName& planned = planned_third(placement, landing, roster);
  if (2 * queued(planned) >= queued(last)) last = planned;
  // Its packets need no network, and the others may depend on what it solves.
  if (last == landing) return std::nullopt;
  const auto is_sound = [&](const NodeName& node) {
    return node == last || (roster.is_open(node, source) && roster.silent_for(node) < kSilenceMax);
  };
  if (!std::ranges::all_of(placement.replicas, is_sound)) return std::nullopt;
  return last;
}

Backlogs::Backlogs(const Directory& directory, const Roster& roster) {
  for (const auto& [holder, facts] : directory.nodes) {
    const NodeReport* report = roster.report_of(holder);
    if (report == nullptr) continue;
    for (const auto& [source, takers] : report->queued_bytes) {
      const auto record = directory.sources.find(source);
      if (record == directory.sources.end()) continue;
      std::vector<Queue>& queues = queues_[source];
      if (const auto third = third_copy_of(source, record->second.placement, roster)) {
        thirds_[source] = *third;
      }
      for (const auto& [taker, bytes] : takers) {
        queues.push_back({holder, taker});
        holders_for_[taker].insert(holder);
        if (is_third(source, taker)) continue;
        needed_.insert(taker);
        if (report->room.was_short) crowded_.insert(holder);
      }
    }
  }
}

bool Backlogs::is_third(const std::string& source, const NodeName& node) const {
  const auto third = thirds_.find(source);
  return third != thirds_.end() && third->second == node;
}

bool Backlogs::gives_way(const std::string& source, const NodeName& node) const {
  if (!is_third(source, node)) return false;
  if (needed_.contains(node) || crowded_.contains(node)) return true;
  return std::ranges::any_of(queues_.at(source), [&](const Queue& queue) {
    // What the diodes leave of a node's network is for its own chains' second replicas.
    if (crowded_.contains(queue.holder)) return true;
    // The chain's second replica is slow, though it keeps up with all other nodes. Then the fault
    // is that of the node that feeds both.
    return queue.taker != node && holders_for_.at(queue.taker).size() == 1;
  });
}

}  // namespace weir::office
