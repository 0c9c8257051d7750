#include "office/status/overview.h"

#include <algorithm>
#include <unordered_map>

#include "office/cluster/disk_room.h"
#include "office/cluster/quorum.h"
#include "office/intake/intake.h"
#include "office/status/as_read.h"
#include "office/status/damage_alarm.h"

namespace weir::office {
namespace {

// So that a node's own start, or another's restart, raises no alarm.
constexpr Duration kAlarmAfter = 5s;
// Replicas differ by less than this whenever a file is lost.
constexpr Duration kLastingGap = 5s;
// Their lags differ by less than this while all take the same files.
constexpr Duration kLastingLag = 2s;

// Open replicas first, then the one that knows most.
auto standing_of(const ReplicaReport* report) {
  return std::tuple(report->state == ReplicaState::open, report->position, !report->copies_later,
                    report->chain.silent_for.has_value());
}

// A replica that has just been woken calls the chain live by a clock that stood still, until it
// hears a peer. So it takes a second one that has not long heard nothing, and none whose reckoning
// of the plant's time is ahead by more than a report can be old.
bool has_overslept(const ReplicaReport& report, const std::vector<const ReplicaReport*>& reports) {
  if (report.state != ReplicaState::open || report.chain.state != ChainState::live) return false;
  const auto hears_nothing = [](const ReplicaReport* peer) {
    return peer->state == ReplicaState::open && peer->hears_nothing;
  };
  const size_t deaf = std::ranges::count_if(reports, hears_nothing);
  if (deaf > 0 && deaf + 1 == reports.size()) return true;
  const std::optional<PlantClock>& own = report.chain.plant_clock;
  if (!own) return false;
  return std::ranges::any_of(reports, [&](const ReplicaReport* peer) {
    const std::optional<PlantClock>& theirs = peer->chain.plant_clock;
    return peer->state == ReplicaState::open && theirs && theirs->session == own->session &&
           theirs->suspended.length == own->suspended.length &&
           theirs->log_time - own->log_time > Roster::kDownAfter + kLagTolerance;
  });
}

// The ages of the reports that are late.
using Lateness = std::map<const ReplicaReport*, Duration>;

// Nothing shows that a replica has had a file since its last report.
std::optional<Duration> lag_by_now(const ReplicaReport& report, const Lateness& lateness) {
  const auto late = lateness.find(&report);
  if (!report.chain.lag || late == lateness.end()) return report.chain.lag;
  return *report.chain.lag + late->second;
}

// Only a replica that the door feeds raises this alarm, and the figures may be the third one's.
void add_too_slow_alarm(const ChainReport& replica, ChainReport& chain) {
  const auto is_it = [](const ChainAlarm& one) { return one.alarm.code == "office_too_slow"; };
  if (chain.catch_up && std::ranges::none_of(chain.alarms, is_it))
    std::ranges::copy_if(replica.alarms, std::back_inserter(chain.alarms), is_it);
}

// A replica that has just restarted has the data, but not yet the figures.
ChainReport merge(const std::vector<const ReplicaReport*>& reports, const ReplicaReport& best,
                  const Lateness& lateness) {
  ChainReport chain = best.chain;
  chain.lag = lag_by_now(best, lateness);
  chain.successor = successor_among(reports);
  for (const ReplicaReport* report : reports) {
    const bool no_further =
        report->state == ReplicaState::open && report->position <= best.position;
    const bool alike = no_further && report->chain.state == chain.state;
    if (no_further) {
      chain.complete_through_ns =
          std::max(chain.complete_through_ns, report->chain.complete_through_ns);
    }
    if (report->chain.state == ChainState::forked && chain.state != ChainState::forked) {
      chain.state = ChainState::forked;
      chain.alarms = report->chain.alarms;
    }
    const std::optional<Duration> lag = lag_by_now(*report, lateness);
    if (alike && lag &&
        (!chain.lag ||
         std::pair(report->chain.lag_basis, lag) < std::pair(chain.lag_basis, chain.lag))) {
      chain.lag = lag;
      chain.lag_basis = report->chain.lag_basis;
      chain.clock_offset = report->chain.clock_offset;
    }
    if (report->chain.link.files > chain.link.files) {
      chain.link = report->chain.link;
      chain.diodes = report->chain.diodes;
    }
    chain.newest = std::max(chain.newest, report->chain.newest);
  }
  for (const ReplicaReport* report : reports) {
    add_too_slow_alarm(report->chain, chain);
    for (const Alarm& alarm : report->alarms) {
      if (std::ranges::count(chain.alarms, alarm, &ChainAlarm::alarm) == 0) {
        chain.alarms.push_back({alarm});
      }
    }
  }
  return chain;
}

// Of replicas at one position, the one that has listened longest has seen a gap become overdue.
// But one replica is no majority, so the chain is halted if the others are.
const ReplicaReport& best_of(const std::vector<const ReplicaReport*>& reports, size_t majority) {
  const auto is_halted = [](const ReplicaReport* report) {
    return report->chain.state == ChainState::halted;
  };
  const bool halted = reports.size() - std::ranges::count_if(reports, is_halted) < majority;
  return **std::ranges::max_element(reports, {}, [&](const ReplicaReport* report) {
    return std::tuple(halted && is_halted(report), standing_of(report), report->chain.link.files);
  });
}

// Queries get only what a majority has. This is the last replica of the furthest majority, if it
// has been left behind by `best`, for whatever reason.
const ReplicaReport* left_behind(std::vector<const ReplicaReport*> reports, size_t majority,
                                 const ReplicaReport& best) {
  std::erase_if(reports, [](const auto* report) { return report->state != ReplicaState::open; });
  if (reports.size() < majority) return nullptr;
  std::ranges::sort(reports, std::greater(), [](const ReplicaReport* report) {
    return std::pair(report->position, -report->chain.lag.value_or(Duration::max()));
  });
  const ReplicaReport* last = reports[majority - 1];
  if (last->position >= best.position) return nullptr;
  const bool lasts = last->chain.lag && best.chain.lag
                         ? *last->chain.lag - *best.chain.lag >= kLastingLag
                         : last->chain.state > ChainState::repairing && !last->chain.alarms.empty();
  return lasts ? last : nullptr;
}

// A read needs a majority. So while the last of the quickest majority is catching up, the chain is.
const ReplicaReport& deciding_of(std::vector<const ReplicaReport*> reports, size_t majority) {
  const ReplicaReport& best = best_of(reports, majority);
  std::erase_if(reports, [](const ReplicaReport* report) {
    return report->state != ReplicaState::open || report->chain.state > ChainState::repairing;
  });
  if (best.chain.state > ChainState::repairing || reports.size() < majority) return best;
  std::ranges::sort(reports, {}, [](const ReplicaReport* report) {
    const std::optional<CatchUp>& catch_up = report->chain.catch_up;
    return std::pair(catch_up ? catch_up->left.value_or(Duration::max()) : Duration::min(),
                     report->copies_later);
  });
  const ReplicaReport& last = *reports[majority - 1];
  // A back-fill may put gigabytes into a moment of plant time.
  const CatchUp lack = last.chain.catch_up.value_or(CatchUp{});
  return lack.missing >= kLastingGap || lack.office_is_slower ? last : best;
}

std::vector<NodeName> down_among(const std::vector<NodeName>& nodes, const Roster& roster) {
  std::vector<NodeName> down;
  std::ranges::copy_if(nodes, std::back_inserter(down), [&](const NodeName& node) {
    return roster.silent_for(node) >= kAlarmAfter;
  });
  return down;
}

bool lacks_majority(const Placement& placement, const Roster& roster) {
  return placement.replicas.size() - down_among(placement.replicas, roster).size() <
         placement.majority();
}

// The replicas that this node still hears may be the ones that are cut off.
// A query then gets no more than the last of a majority was known to have.
void allow_for_silence(const Placement& placement, const Roster& roster, ChainView& chain) {
  std::vector<NodeName> nodes = placement.replicas;
  if (nodes.empty()) return;
  std::ranges::sort(nodes, {}, [&](const NodeName& node) { return roster.silent_for(node); });
  const NodeName& last = nodes[placement.majority() - 1];
  const Duration silence = roster.silent_for(last);
  const ReplicaReport* report = roster.last_replica_on(last, chain.source);
  if (silence < kReportLate || report == nullptr) return;
  chain.applied = std::min(chain.applied, report->position);
  if (chain.report.lag)
    chain.report.lag = std::max(*chain.report.lag, report->chain.lag.value_or(0s) + silence);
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

std::optional<Alarm> unreadable_alarm(const std::string& source, const Placement& placement,
                                      const Roster& roster) {
  std::vector<std::string> reasons;
  for (const NodeName& node : placement.replicas) {
    const NodeReport* report = roster.report_of(node);
    if (roster.silent_for(node) >= kAlarmAfter) {
      reasons.push_back(node + " is down");
    } else if (report != nullptr && report->failing_reads.contains(source)) {
      reasons.push_back(fmt::format("on {}, {}", node, report->failing_reads.at(source)));
    }
  }
  if (lacks_majority(placement, roster)) {
    return Alarm{
        "chain_unreadable",
        fmt::format("{} cannot be read while {} are down", source,
                    fmt::join(down_among(placement.replicas, roster), " and ")),
        fmt::format("Bring back enough of them that {} of its replicas run, or mend this node's "
                    "network if they are up. If they are lost, see the runbook.",
                    placement.majority())};
  }
  if (reasons.size() < placement.replicas.size()) return std::nullopt;
  return Alarm{"chain_unreadable",
               fmt::format("{} cannot be read: {}", source, fmt::join(reasons, "; ")),
               "Two open replicas must reach each other and one position. Start a node that is "
               "down, make room on one that is stuck, and see the chain's other alarms."};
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
  std::vector<const ReplicaReport*> reports;
  Lateness lateness;
  for (const NodeName& node : record.placement.holders()) {
    ReplicaView& replica = chain.replicas.emplace_back(ReplicaView{node, nodes.at(node).http});
    replica.joining = !record.placement.is_replica(node);
    if (const ReplicaReport* report = roster.replica_on(node, source)) {
      replica.state = report->shown_state();
      replica.position = report->position;
      replica.copies_later = report->copies_later;
      replica.copy = copy_progress(*report, source, record.placement, roster);
      if (roster.silent_for(node) >= kReportLate) lateness[report] = roster.silent_for(node);
      if (!roster.is_stuck_in_fork(node, source, record.rulings)) reports.push_back(report);
    }
  }
  std::erase_if(reports, [all = reports](const auto* one) { return has_overslept(*one, all); });
  if (reports.empty()) {
    chain.report.lag_unknown = "no replica is up";
  } else {
    const size_t majority = record.placement.majority();
    const ReplicaReport& deciding = deciding_of(reports, majority);
    const std::optional<HeldReads> held = held_reads(reports);
    const ReplicaReport* behind = held ? nullptr : left_behind(reports, majority, deciding);
    const ReplicaReport& best = behind != nullptr ? *behind : deciding;
    chain.applied = position_as_read(source, record.placement, roster).value_or(best.position);
    chain.lineage = best.lineage;
    chain.cold_bytes = best.cold_bytes;
    chain.stored_bytes = best.stored_bytes;
    chain.report = merge(reports, best, lateness);
    if (held) show_as_read(*held, chain.applied, chain.report);
    allow_for_silence(record.placement, roster, chain);
  }
  if (is_in_force(record.retirement, name_of(chain.report.state), chain.applied,
                  chain.report.newest)) {
    show_as_retired(chain.report);
  }
  // One replica cannot vouch for a chain: it may be the one that is cut off.
  if (lacks_majority(record.placement, roster)) {
    chain.report.state = std::max(chain.report.state, ChainState::silent);
  }
  if (std::optional<Alarm> alarm = unreadable_alarm(source, record.placement, roster)) {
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

void add_node(const NodeName& name, const NodeRecord& record, size_t chains,
              const Directory& directory, const Roster& roster, Overview& overview) {
  const NodeReport* report = roster.report_of(name);
  const bool retired = directory.is_retired(name);
  if (retired && report == nullptr) return;
  NodeView& node = overview.nodes.emplace_back(NodeView{name, record.http, "active", chains});
  node.zone = record.zone;
  if (record.draining)
    node.state = retired && has_handed_over(*report) ? "drained" : "draining";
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

void report_chain(const ChainView& chain, Metrics& metrics) {
  const Metrics::Labels labels{{"source", chain.source}};
  const ChainReport& report = chain.report;
  const auto gauge = [&](const char* name, const char* help, auto value) {
    metrics.gauge(name, help, static_cast<double>(value), labels);
  };
  for (const ChainState state : {ChainState::live, ChainState::repairing, ChainState::silent,
                                 ChainState::halted, ChainState::forked, ChainState::retired}) {
    metrics.gauge("weir_chain_state", "1 for the state that the chain is in.",
                  state == report.state ? 1 : 0,
                  {{"source", chain.source}, {"state", std::string(name_of(state))}});
  }
  if (report.lag) {
    gauge("weir_chain_lag_seconds", "How far behind; absent if unknown.", to_seconds(*report.lag));
    gauge("weir_chain_lag_unconfirmed", "1 if the wall clocks do not confirm it: it may be more.",
          report.lag_basis == LagBasis::least_delay);
  }
  if (report.clock_offset) {
    gauge("weir_chain_clock_offset_seconds", "The office's wall clock less the plant's.",
          to_seconds(*report.clock_offset));
  }
  gauge("weir_chain_applied", "The position that queries see.", chain.applied.value);
  gauge("weir_chain_newest", "The highest position announced.", report.newest.value);
  gauge("weir_chain_gaps", "Gaps, up to 32.", report.gaps.size());
  gauge("weir_chain_missing_seconds", "Plant time in gaps.",
        to_seconds(report.catch_up.value_or(CatchUp{}).missing));
  if (const CatchUp catch_up = report.catch_up.value_or(CatchUp{.left = 0s}); catch_up.left) {
    gauge("weir_chain_catch_up_left_seconds", "Until it is current; absent if unknown.",
          to_seconds(*catch_up.left));
    gauge("weir_chain_office_is_slower", "1 while the office, not the link, limits a catch-up.",
          catch_up.office_is_slower);
  }
  gauge("weir_chain_copies_following", "Replicas that are behind as a third copy.",
        std::ranges::count(chain.replicas, true, &ReplicaView::copies_later));
  for (const ReplicaView& replica : chain.replicas) {
    if (!replica.copy) continue;
    metrics.gauge("weir_chain_copy_left_bytes", "What a new replica has yet to copy.",
                  static_cast<double>(replica.copy->total_bytes - replica.copy->copied_bytes),
                  {{"source", chain.source}, {"node", replica.node}});
  }
  gauge("weir_chain_loss_ratio", "The share of recent files lost.", report.link.loss);
  gauge("weir_chain_link_bytes_per_second", "What arrives.", report.link.bytes_per_second);
  gauge("weir_chain_open_replicas", "Replicas that answer reads.",
        std::ranges::count(chain.replicas, ReplicaState::open, &ReplicaView::state));
  metrics.counter("weir_chain_files_lost_total", "Files that never arrived.",
                  static_cast<double>(report.link.files_lost), labels);
  for (size_t link = 0; link < report.diodes.size(); ++link) {
    const DiodeReport& diode = report.diodes[link];
    const Metrics::Labels own{{"source", chain.source}, {"diode", std::to_string(link + 1)}};
    metrics.gauge("weir_diode_silent", "1 while nothing comes by it.", diode.silent, own);
    metrics.gauge("weir_diode_loss_ratio", "The share of recent files lost.", diode.link.loss, own);
    metrics.gauge("weir_diode_bytes_per_second", "What arrives.", diode.link.bytes_per_second, own);
    if (!diode.lag) continue;
    metrics.gauge("weir_diode_lag_seconds", "The age of its newest file.", to_seconds(*diode.lag),
                  own);
  }
  if (report.budget)
    gauge("weir_chain_loss_budget_ratio", "The loss planned for.", report.budget->loss);
  if (report.plant) {
    gauge("weir_chain_plant_nodes_down", "As the plant says.", report.plant->nodes_down.size());
    gauge("weir_chain_plant_disk_free_bytes", "As the plant says.", report.plant->disk_free_bytes);
    gauge("weir_chain_plant_unsent_bytes", "As the plant says.", report.plant->unsent_bytes);
  }
}

}  // namespace

bool comes_by_the_link(const Alarm& alarm) {
  constexpr auto kCodes = std::to_array<std::string_view>(
      {"silent", "plant_no_quorum", "loss_over_budget", "files_too_large", "behind"});
  return alarm.message.starts_with("at the plant ") || alarm.code.starts_with("gap_") ||
         std::ranges::count(kCodes, alarm.code) > 0;
}

Overview survey(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes,
                const Roster& roster, std::string_view only_source) {
  Overview overview{.directory_version = directory.version};
  std::unordered_map<std::string_view, size_t> chains_on;
  for (const auto& [source, record] : directory.sources) {
    for (const NodeName& node : record.placement.replicas) ++chains_on[node];
  }
  for (const auto& [name, record] : nodes) {
    add_node(name, record, chains_on[name], directory, roster, overview);
  }
  if (const AuditEvent* amendment = directory.amendment_not_backed_up()) {
    overview.alarms.push_back(
        {"amendments_not_backed_up",
         fmt::format("no backup has the amendments from {} on", format_wall(amendment->wall_ns)),
         "Run `weir backup`. No plant could send them again, so after a restore the bills would "
         "be as they were before them."});
  }
  std::vector<NodeName> down;
  for (const NodeView& node : overview.nodes) {
    if (node.down_alarm) down.push_back(node.name);
  }
  for (const auto& [source, record] : directory.sources) {
    if (!only_source.empty() && source != only_source) continue;
    ChainView& chain = overview.chains.emplace_back(chain_view(source, record, nodes, roster));
    suspect_down_nodes(down, chain.report);
    if (std::optional<Alarm> alarm = no_room_alarm(source, directory, roster)) {
      chain.report.alarms.push_back({*std::move(alarm)});
    }
    const Status enough = record.awaited ? check_settled(0, directory, roster) : ok();
    if (enough.ok()) continue;
    chain.report.alarms.push_back(
        {{"enrolment_waiting",
          fmt::format("{} takes no files yet, since {}", source, message_of(enough)),
          "The plant's repeats bring its files once that is done."}});
  }
  return overview;
}

void report(const Overview& overview, Metrics& metrics) {
  for (const ChainView& chain : overview.chains) report_chain(chain, metrics);
  for (const NodeView& node : overview.nodes) {
    metrics.gauge("weir_office_node_up", "Whether this node hears that one.", node.report ? 1 : 0,
                  {{"node", node.name}});
    if (node.name != overview.node || !node.report) continue;
    metrics.gauge("weir_office_landing_files", "Files that wait in the landing folder.",
                  static_cast<double>(node.report->landing_files));
  }
}

void LagHistory::observe(const Overview& overview, Duration now) {
  const bool next_step = !step_began_ || now - *step_began_ >= kStep;
  if (next_step) step_began_ = now - (now - step_began_.value_or(now)) % kStep;
  for (const ChainView& chain : overview.chains) {
    // A node that has just started has yet to hear how the chain stands.
    if (!steps_.contains(chain.source) && !chain.report.alarms.empty() &&
        chain.report.alarms.front().alarm.code == kNotYetHeard) {
      continue;
    }
    std::deque<Step>& steps = steps_[chain.source];
    if (next_step || steps.empty()) steps.emplace_back();
    if (steps.size() > kStepsMax) steps.pop_front();
    steps.back().lag = std::max(steps.back().lag, chain.report.lag);
    steps.back().state = std::max(steps.back().state, chain.report.state);
  }
}

}  // namespace weir::office
