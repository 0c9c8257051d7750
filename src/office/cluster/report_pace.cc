#include "office/cluster/report_pace.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr size_t kSmallOfficeMax = 8;
// Well inside the second of silence after which a replica gives up on a peer.
constexpr uint64_t kPartnerTicks = 4;
// Three reports in a row must be lost before a node seems to be down.
constexpr uint64_t kStrangerTicks = 8;
static_assert(3 * kStrangerTicks * Roster::kReportEvery < Roster::kDownAfter);

uint64_t prompt_ticks(const Directory& directory) {
  return directory.nodes.size() <= kSmallOfficeMax ? 1 : kPartnerTicks;
}

std::string gist_of(const NodeReport& report, const Directory& directory, const Roster& roster) {
  std::string gist;
  note_in(gist, report.directory_version, report.access_digest, report.directory_unsaved,
          report.votes, report.leads, report.has_clients, report.landing, report.unheard,
          report.failing_reads, report.room, report.disk_is_slow);
  for (const Alarm& alarm : report.alarms) note_in(gist, alarm.code);
  // A node that has restarted knows nothing.
  for (const auto& [node, record] : directory.nodes) {
    if (const NodeReport* theirs = roster.report_of(node)) note_in(gist, theirs->boot);
  }
  return gist;
}

// The nodes that hold a chain of this node's which is at work, or are its door. Such a chain's
// replicas take part in every tick.
std::set<NodeName> fellow_workers(const NodeReport& report, const Directory& directory,
                                  const Roster& roster) {
  std::set<NodeName> nodes;
  for (const auto& [source, replica] : report.replicas) {
    const auto record = directory.sources.find(source);
    if (record == directory.sources.end()) continue;
    const std::vector<NodeName> holders = record->second.placement.holders();
    const auto works = [&, &source = source](const NodeName& node) {
      return roster.is_up(node) && !is_calm(roster.replica_on(node, source));
    };
    if (is_calm(&replica) && std::ranges::none_of(holders, works)) continue;
    nodes.insert(holders.begin(), holders.end());
    for (const auto& [node, facts] : directory.nodes) {
      const NodeReport* theirs = nodes.contains(node) ? nullptr : roster.report_of(node);
      if (theirs != nullptr && theirs->landing.contains(source)) nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace

bool is_calm(const ReplicaReport* replica) {
  return replica != nullptr && replica->shown_state() == ReplicaState::open &&
         replica->chain.gaps.empty() && !replica->copies_later && !replica->leans_on_peers &&
         !replica->fork && replica->dissenters.empty();
}

bool is_at_ease(const ReplicaReport& replica) {
  return is_calm(&replica) && !replica.withheld && replica.pool_digest == 0;
}

void ReportPace::adopt(const NodeName& self, const Directory& directory) {
  adopted_ = directory.version;
  held_.clear();
  partners_.clear();
  for (const auto& [source, record] : directory.sources) {
    const std::vector<NodeName> holders = record.placement.holders();
    if (std::ranges::count(holders, self) == 0) continue;
    held_.insert(held_.end(), source);
    partners_.insert(holders.begin(), holders.end());
  }
}

bool ReportPace::shares_a_chain(const NodeName& node, const NodeReport* its) const {
  const auto is_held = [this](const std::string& source) { return held_.contains(source); };
  return partners_.contains(node) || (its != nullptr && std::ranges::any_of(its->landing, is_held));
}

std::vector<NodeName> ReportPace::due_for(const NodeReport& report, bool replicas_have_news,
                                          const NodeName& self, const Directory& directory,
                                          const Roster& roster) {
  if (adopted_ != directory.version) adopt(self, directory);
  serving_ticks_ = report.has_clients ? serving_ticks_ + 1 : 0;
  const std::set<NodeName> workers = fellow_workers(report, directory, roster);
  const auto is_idle = [](const auto& replica) { return is_calm(&replica.second); };
  const std::string before = std::exchange(gist_, gist_of(report, directory, roster));
  // News lasts a few ticks, since a report may be lost, and not every tick has one.
  if (replicas_have_news || gist_ != before || !std::ranges::all_of(report.replicas, is_idle))
    news_until_ = report.sequence + kPartnerTicks;
  // Beside a replica that is behind, a chain's status goes by the other two's last read.
  const bool news = report.sequence <= news_until_ || !workers.empty();
  const auto ticks_for = [&](const NodeName& node) {
    const NodeReport* theirs = roster.report_of(node);
    const bool serves = theirs != nullptr && theirs->has_clients;
    // Reports to a silent node only pile up, so they slow down until it speaks.
    if (roster.silent_for(node) >= Roster::kDownAfter) return kPartnerTicks;
    // Commands go only to a leader that has just been heard from.
    if (serves && report.leads) return uint64_t{1};
    if (workers.contains(node)) return uint64_t{1};
    const uint64_t usual = shares_a_chain(node, theirs) ? kPartnerTicks : kStrangerTicks;
    return news || serves ? std::min(usual, prompt_ticks(directory)) : usual;
  };
  std::vector<NodeName> due;
  for (const auto& [node, record] : directory.nodes) {
    if (node != self && (report.sequence - 1) % ticks_for(node) == 0) due.push_back(node);
  }
  return due;
}

Duration ReportPace::interval_max(const Directory& directory) const {
  // By then the others have heard that this node has clients, and have answered.
  const bool is_known = serving_ticks_ > 2 * prompt_ticks(directory) + 1;
  return Roster::kReportEvery * (is_known ? prompt_ticks(directory) : kStrangerTicks);
}

}  // namespace weir::office
