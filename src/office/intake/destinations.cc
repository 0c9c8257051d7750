#include "office/intake/destinations.h"

#include <algorithm>

namespace weir::office {

bool Destination::wants_live(Range range) const {
  // A replica that is still completing an earlier lineage counts in that one's positions.
  if (!holdings || holdings->era != holdings->breaks) return true;
  return range.last > holdings->applied &&
         std::ranges::none_of(holdings->held, [&](const Range& run) { return run.covers(range); });
}

Destinations Destinations::of(const std::string& source, const SourceRecord& record,
                              const Roster& roster) {
  Destinations found{.majority = record.placement.majority()};
  for (const NodeName& node : record.placement.holders()) {
    if (roster.silent_for(node) >= Roster::kDownAfter) continue;
    if (roster.is_stuck_in_fork(node, source, record.rulings)) continue;
    Destination& destination = found.up.emplace_back(Destination{node});
    const ReplicaReport* report = roster.replica_on(node, source);
    if (report == nullptr || report->holdings.breaks != record.breaks.size()) continue;
    destination.holdings = report->holdings;
    destination.wants = report->wants;
    destination.pooled = report->pooled;
    destination.takes_sealed =
        report->state != ReplicaState::leaving && report->state != ReplicaState::failed;
    found.takes_all |= report->takes_all;
  }
  return found;
}

bool Destinations::wanted_by(const Destination& destination, const PacketLabel& packet) const {
  if (packet.kind() == SpanKind::live) {
    return takes_all || destination.wants_live(packet.terms[0].span.range);
  }
  return destination.takes_sealed && destination.wants.wants(packet);
}

bool Destinations::wanted_by_any(const PacketLabel& packet) const {
  return std::ranges::any_of(up, [&](const Destination& to) { return wanted_by(to, packet); });
}

bool Destinations::wanted_by_all(const PacketLabel& packet) const {
  return wanted_by_any(packet) && std::ranges::all_of(up, [&](const Destination& to) {
           return !to.takes_sealed || wanted_by(to, packet);
         });
}

bool is_cut_off(const NodeName& self, const SourceRecord& record, const Directory& directory,
                const Roster& roster) {
  const auto is_reached = [&](const NodeName& node) {
    const NodeReport* report = roster.report_of(node);
    if (node == self || report == nullptr) return roster.silent_for(node) < Roster::kDownAfter;
    return !report->unheard.contains(self);
  };
  const std::vector<NodeName>& replicas = record.placement.replicas;
  const size_t reached = std::ranges::count_if(replicas, is_reached);
  if (reached >= record.placement.majority()) return false;

  size_t nodes_reached = 0;
  for (const auto& [node, facts] : directory.nodes) {
    nodes_reached += is_reached(node) ? 1 : 0;
    const NodeReport* report = roster.report_of(node);
    if (node == self || report == nullptr) continue;
    const auto it_hears = [&](const NodeName& one) { return !report->unheard.contains(one); };
    if (static_cast<size_t>(std::ranges::count_if(replicas, it_hears)) >=
        record.placement.majority())
      return true;
  }
  return 2 * nodes_reached <= directory.nodes.size();
}

}  // namespace weir::office
