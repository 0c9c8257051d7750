#include "office/status/overview.h"

#include <algorithm>
#include <unordered_map>

#include "office/cluster/disk_room.h"
#include "office/intake/intake.h"
#include "office/status/damage_alarm.h"
#include "office/status/merged_replicas.h"
#include "office/status/point_alarms.h"

namespace weir::office {
namespace {

// The replicas that this node still hears may be the ones that are cut off.
// A query then gets no more than the second was known to have.
void allow_for_silence(const Placement& placement, const Roster& roster, ChainView& chain) {
  std::vector<NodeName> nodes = placement.counted();
  if (nodes.empty()) return;
  std::ranges::sort(nodes, {}, [&](const NodeName& node) { return roster.silent_for(node); });
  const NodeName& last = nodes[std::min<size_t>(1, nodes.size() - 1)];
  const ReplicaReport* report = roster.last_replica_on(last, chain.source);
  if (roster.silent_for(last) < kReportLate || report == nullptr) return;
  if (!chain.report.lag) return;
  chain.report.lag =
      std::max(*chain.report.lag,
               SeenReplica(last, *report, roster).chain.lag.value_or(roster.age_of(last)));
}

// A real diode delivers to one host, and is as silent as that host is.
void suspect_down_nodes(const std::vector<NodeName>& down, ChainReport& report) {
  for (ChainAlarm& alarm : report.alarms) {
    if (alarm.alarm.code != "silent" || down.empty()) continue;
    alarm.alarm.action = fmt::format(
        "The diode may be delivering to {}, which this node cannot reach. If so, mend that, or "
        "point the diode at another node. If not: {}",
        fmt::join(down, " or "), alarm.alarm.action);
  }
}

// The alarms that stay are about the office's own copies.
void show_as_retired(ChainReport& report) {
  std::erase_if(report.alarms, [](const ChainAlarm& raised) {
    const std::string& code = raised.alarm.code;
    return comes_by_the_link(raised.alarm) || code.ends_with("_silent") || code == "datagrams_lost";
  });
  report = {.state = ChainState::retired,
            .lag_unknown = "it is retired",
            .newest = report.newest,
            .complete_through_ns = report.complete_through_ns,
            .gaps = std::move(report.gaps),
            .alarms = std::move(report.alarms)};
}

ChainView chain_view(const std::string& source, const SourceRecord& record,
                     const std::map<NodeName, NodeRecord>& nodes, const Roster& roster) {
  ChainView chain{.source = source,
                  .placement_version = record.placement.version,
                  .breaks = record.breaks,
                  .keys = record.keys};
  std::vector<SeenReplica> seen;
  for (const NodeName& node : record.placement.holders()) {
    ReplicaView& replica = chain.replicas.emplace_back(ReplicaView{node, nodes.at(node).http});
    replica.joining = !record.placement.is_replica(node);
    if (const ReplicaReport* report = roster.replica_on(node, source)) {
      replica.state = report->shown_state();
      replica.position = report->position;
      replica.copies_later = report->copies_later;
      replica.copy = copy_progress(*report, source, record.placement, roster);
      if (!roster.is_stuck_in_fork(node, source, record.rulings))
        seen.emplace_back(node, *report, roster);
    }
  }
  if (merge_replicas(seen, record.placement, roster, chain)) {
    allow_for_silence(record.placement, roster, chain);
  } else {
    chain.report.lag_unknown = "no replica is up";
    if (const board::Chain* shown = roster.chain(source)) chain.applied = shown->point.position;
  }
  if (is_in_force(record.retirement, name_of(chain.report.state), chain.applied,
                  chain.report.newest)) {
    show_as_retired(chain.report);
  }
  // One replica cannot vouch for a chain: it may be the one that is cut off.
  if (lacks_a_second(record.placement, roster)) {
    chain.report.state = std::max(chain.report.state, ChainState::silent);
  }
  if (std::optional<Alarm> alarm = point_alarm(source, record.placement, roster)) {
    chain.report.alarms.push_back({*std::move(alarm)});
  }
  if (std::optional<ChainAlarm> alarm = damage_alarm(source, record.placement, roster)) {
    chain.report.alarms.push_back(*std::move(alarm));
  }
  if (chain.report.state == ChainState::silent && chain.report.alarms.empty()) {
    chain.report.alarms.push_back(
        {{std::string(kNotYetHeard),
          fmt::format("no replica has heard from {} since it started", source),
          "Wait a few seconds. If this stays, the chain's office nodes keep restarting."}});
  }
  return chain;
}

// A replica that is down or draining has nowhere to go, and only for lack of room.
std::optional<Alarm> no_room_alarm(const std::string& source, const Directory& directory,
                                   const Roster& roster) {
  const Placement& placement = directory.sources.at(source).placement;
  const auto leaving = std::ranges::find_if(placement.replicas, [&](const NodeName& node) {
    return directory.nodes.at(node).draining || roster.silent_for(node) >= kAlarmAfter;
  });
  if (leaving == placement.replicas.end() || placement.move) return std::nullopt;
  std::vector<NodeName> cramped;
  for (const auto& [node, record] : directory.nodes) {
    if (record.draining || !roster.is_up(node) || placement.is_replica(node)) continue;
    if (has_room_for(source, node, directory, roster)) return std::nullopt;
    cramped.push_back(node);
  }
  if (cramped.empty()) return std::nullopt;
  return Alarm{"no_room_to_move",
               fmt::format("{} cannot move off {}, since it does not fit on {}", source, *leaving,
                           fmt::join(cramped, " or ")),
               "Add a node, or enlarge a disk. If the node is down, start it."};
}

Alarm stuck_alarm(const NodeName& name, const NodeReport& report) {
  const bool hangs = report.disk_stalled_for >= Roster::kStuckAfter / 2;
  return Alarm{"office_node_stuck",
               fmt::format("office node {} runs, but {}", name,
                           hangs ? "its disk completes no write" : "does not take up changes"),
               "Check its disk, and that the others can reach its peer port. Its chains move to "
               "other nodes by themselves after office.replace_after."};
}

// A node says what it still holds only once it knows that it is retired, and has looked at its
// disk.
bool has_handed_over(const NodeReport& report) {
  constexpr uint64_t kReportsAtStart = 3s / Roster::kReportEvery;
  return report.sequence > kReportsAtStart && report.is_retired && report.old_copies.empty() &&
         std::ranges::count(report.alarms, kDrainWaits, &Alarm::code) == 0;
}

void add_node(const NodeName& name, const NodeRecord& record, const Directory& directory,
              const Roster& roster, Overview& overview) {
  const NodeReport* report = roster.report_of(name);
  const bool retired = directory.is_retired(name);
  if (retired && report == nullptr) return;
  NodeView& node = overview.nodes.emplace_back(NodeView{name, record.http, "active"});
  node.zone = record.zone;
  if (record.draining) node.state = retired && has_handed_over(*report) ? "drained" : "draining";
  node.is_awaited = report == nullptr && roster.silent_for(name) < Roster::kDownAfter;
  if (report != nullptr) {
    node.report = {report->version,       report->votes, report->disk,  report->disk_days_left,
                   report->landing_files, report->files, report->alarms};
    if (roster.is_stuck(name)) node.report->alarms.push_back(stuck_alarm(name, *report));
    if (report->leads) overview.leader = name;
    for (const Alarm& alarm : node.report->alarms) {
      overview.alarms.push_back({alarm.code, name + ": " + alarm.message, alarm.action});
    }
  } else if (roster.silent_for(name) >= kAlarmAfter) {
    node.down_alarm = overview.alarms.emplace_back(
        Alarm{"office_node_down", fmt::format("office node {} is down", name),
              fmt::format(
                  "Start it, or run `weir node replace {} NEW ...`. Its chains move to other nodes "
                  "by themselves after office.replace_after.",
                  name)});
  }
}

}  // namespace

bool comes_by_the_link(const Alarm& alarm) {
  constexpr auto kCodes = std::to_array<std::string_view>(
      {"silent", "plant_no_quorum", "loss_over_budget", "files_too_large", "behind"});
  return alarm.message.starts_with("at the plant ") || alarm.code.starts_with("gap_") ||
         std::ranges::count(kCodes, alarm.code) > 0;
}

Overview survey_nodes(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
                      const Roster& roster) {
  Overview overview{.directory_version = directory.version};
  for (const auto& [name, record] : nodes) add_node(name, record, directory, roster, overview);
  overview.keepers = roster.board().keepers().all();
  if (const AuditEvent* amendment = directory.amendment_not_backed_up()) {
    overview.alarms.push_back(
        {"amendments_not_backed_up",
         fmt::format("no backup has the amendments from {} on", format_wall(amendment->wall_ns)),
         "Run `weir backup`. No plant could send them again, so after a restore the bills would "
         "be as they were before them."});
  }
  return overview;
}

ChainView survey_chain(const std::string& source, const Directory& directory,
                       const std::map<NodeName, NodeRecord>& nodes, const Roster& roster) {
  const SourceRecord& record = directory.sources.at(source);
  ChainView chain = chain_view(source, record, nodes, roster);
  if (chain.report.state >= ChainState::silent)
    suspect_down_nodes(down_among(directory.members(), roster), chain.report);
  if (std::optional<Alarm> alarm = no_room_alarm(source, directory, roster)) {
    chain.report.alarms.push_back({*std::move(alarm)});
  }
  return chain;
}

Overview survey(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
                const Roster& roster, std::string_view only_source) {
  Overview overview = survey_nodes(directory, nodes, roster);
  std::unordered_map<std::string_view, size_t> chains_on;
  for (const auto& [source, record] : directory.sources) {
    for (const NodeName& node : record.placement.replicas) ++chains_on[node];
    if (only_source.empty() || source == only_source)
      overview.chains.push_back(survey_chain(source, directory, nodes, roster));
  }
  for (NodeView& node : overview.nodes) node.chains = chains_on[node.name];
  return overview;
}

}  // namespace weir::office
