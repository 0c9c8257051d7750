#include "office/cluster/backlogs.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kSilenceMax = 1s;
// About what one chain's link brings, in bytes a second. More room than this makes no difference.
constexpr double kAmpleRoom = 100e6;

}  // namespace

const NodeName& third_replica(const Placement& placement, const std::optional<NodeName>& landing) {
  const std::vector<NodeName>& replicas = placement.replicas;
  const auto first = std::ranges::find(replicas, landing);
  return first == replicas.begin() || first == replicas.end() ? replicas.back() : *std::prev(first);
}

std::optional<NodeName> third_copy_of(const std::string& source, const Placement& placement,
                                      const Roster& roster) {
  const std::optional<NodeName> landing = roster.landing_of(source);
  // In seconds.
  const auto queued = [&](const NodeName& node) {
    const double room = std::min(roster.room_of(node).lately.value_or(kAmpleRoom), kAmpleRoom);
    return static_cast<double>(roster.queued_bytes(source, node)) /
           (node == landing ? kAmpleRoom : room);
  };
  if (placement.replicas.size() < kReplicasPerChain) return std::nullopt;
  NodeName last = std::ranges::max(placement.replicas, {}, queued);
  if (queued(last) == 0) return std::nullopt;
  // Where all are equally slow, the plan keeps the nodes' loads even.
  const NodeName& planned = third_replica(placement, landing);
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
      for (const auto& [taker, bytes] : takers) queues_.push_back({source, holder, taker});
      if (report->room.lately) crowded_holders_[source] = holder;
      if (const auto third = third_copy_of(source, record->second.placement, roster)) {
        thirds_[source] = *third;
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
  const auto crowded = crowded_holders_.find(source);
  return std::ranges::any_of(queues_, [&](const Queue& needed) {
    if (is_third(needed.source, needed.taker)) return false;
    if (needed.taker == node) return true;
    if (crowded != crowded_holders_.end() && crowded->second == needed.holder) return true;
    // The chain's second replica is slow, though it keeps up with all other nodes. Then the fault
    // is that of the node that feeds both.
    return needed.source == source && std::ranges::none_of(queues_, [&](const Queue& other) {
             return other.taker == needed.taker && other.holder != needed.holder;
           });
  });
}

}  // namespace weir::office
