#include "office/intake/destinations.h"

#include <algorithm>

#include "office/cluster/requests.h"
#include "office/lineage/succession.h"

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
    destination.own = report->own;
    destination.takes_sealed =
        report->state != ReplicaState::leaving && report->state != ReplicaState::failed;
    found.fills_through = std::max(found.fills_through, report->fills_through);
    found.foreign_landmarks.insert(report->foreign_landmarks.begin(),
                                   report->foreign_landmarks.end());
    // A replica that lags may not see the fork itself.
    if (!report->fork || report->fork->rulings < record.rulings) continue;
    found.forked = true;
    found.foreign_epochs.insert(report->fork->rival_epochs.begin(),
                                report->fork->rival_epochs.end());
  }
  // Replicas may differ on which history is the rival (lineage/dismissal.h).
  for (const Destination& replica : found.up) {
    if (!replica.own.epochs.empty() && replica.own.epochs.back().first > replica.holdings->applied)
      found.foreign_epochs.erase(replica.own.epochs.back().id);
  }
  if (found.forked)
    found.foreign_epochs.insert(record.retired_epochs.begin(), record.retired_epochs.end());
  return found;
}

bool Destinations::names_a_foreign_landmark(const Manifest& manifest) const {
  const auto is_foreign = [this](const Landmark& landmark) {
    return foreign_landmarks.contains(landmark);
  };
  return !foreign_landmarks.empty() && std::ranges::any_of(landmarks_in(manifest), is_foreign);
}

bool Destinations::may_continue_old_history(const Manifest& manifest) const {
  const auto is_behind = [&](const Destination& replica) {
    return replica.holdings && replica.holdings->applied < manifest.head.position &&
           !replica.own.contradicts(descent_of(manifest));
  };
  return forked && manifest.standing == Standing::leading && std::ranges::any_of(up, is_behind) &&
         !foreign_epochs.contains(newest_epoch(manifest)) && !names_a_foreign_landmark(manifest);
}

bool Destinations::wanted_by(const Destination& destination, const PacketLabel& packet) const {
  const auto fills = [this](const Term& term) { return term.span.range.last <= fills_through; };
  if (forked && (packet.kind() == SpanKind::live || std::ranges::none_of(packet.terms, fills))) {
    return false;
  }
  if (packet.kind() == SpanKind::live) return destination.wants_live(packet.terms[0].span.range);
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
