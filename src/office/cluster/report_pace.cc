#include "office/cluster/report_pace.h"

#include <algorithm>

#include "base/tagged.h"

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

void note(std::string& gist, const auto&... facts) {
  (ByteWriter(gist).sized(tagged::encode(facts)), ...);
}

// What the other nodes should hear of as soon as it changes. Figures that always move are left out,
// and so are the alarms' texts, which quote them.
std::string gist_of(const NodeReport& report, const Directory& directory, const Roster& roster) {
  std::string gist;
  note(gist, report.directory_version, report.access_digest, report.directory_unsaved, report.votes,
       report.leads, report.has_clients, report.landing, report.unheard, report.failing_reads,
       report.room, report.disk_is_slow);
  for (const Alarm& alarm : report.alarms) note(gist, alarm.code);
  for (const auto& [source, replica] : report.replicas) gist += source + gist_of(replica);
  // A node that has restarted knows nothing.
  for (const auto& [node, record] : directory.nodes) {
    if (const NodeReport* theirs = roster.report_of(node)) note(gist, theirs->boot);
  }
  return gist;
}

// The ticks between reports to each node that holds one of this node's chains, or is its door.
std::map<NodeName, uint64_t> partners_of(const NodeReport& report, const Directory& directory,
                                         const Roster& roster) {
  std::map<NodeName, uint64_t> partners;
  const auto add = [&](const NodeName& node, bool at_work) {
    uint64_t& ticks = partners.try_emplace(node, kPartnerTicks).first->second;
    if (at_work) ticks = 1;
  };
  std::map<std::string_view, bool> at_work;  // by source
  for (const auto& [source, replica] : report.replicas) {
    const auto record = directory.sources.find(source);
    if (record == directory.sources.end()) continue;
    const std::vector<NodeName> holders = record->second.placement.holders();
    const auto works = [&, &source = source](const NodeName& node) {
      return roster.is_up(node) && !is_calm(roster.replica_on(node, source));
    };
    at_work[source] = !is_calm(&replica) || std::ranges::any_of(holders, works);
    for (const NodeName& node : holders) add(node, at_work[source]);
  }
  for (const auto& [node, record] : directory.nodes) {
    const NodeReport* theirs = roster.report_of(node);
    if (theirs == nullptr) continue;
    for (const std::string& source : theirs->landing) {
      if (const auto held = at_work.find(source); held != at_work.end()) add(node, held->second);
    }
  }
  return partners;
}

}  // namespace

bool is_calm(const ReplicaReport* replica) {
  return replica != nullptr && replica->shown_state() == ReplicaState::open &&
         replica->chain.gaps.empty() && !replica->copies_later && !replica->leans_on_peers &&
         !replica->fork && replica->dissenters.empty();
}

std::string gist_of(const ReplicaReport& replica) {
  std::string gist;
  note(gist, replica.placement_version, replica.retention.setting,
       replica.retention.proposal.value_or(RetentionRecord{}).setting, replica.retention.floors,
       replica.retention.has_rows, replica.retention.is_full, replica.holdings.breaks,
       replica.holdings.damaged, replica.chain.state, replica.chain.lag.has_value(),
       replica.chain.lag_basis);
  for (const Alarm& alarm : replica.alarms) note(gist, alarm.code);
  for (const ChainAlarm& alarm : replica.chain.alarms) note(gist, alarm.alarm.code);
  return gist;
}

// News lasts a few ticks, since a report may be lost, and not every tick has one.
bool ReportPace::has_news(const NodeReport& report, const Directory& directory,
                          const Roster& roster) {
  std::string gist = gist_of(report, directory, roster);
  const auto is_idle = [](const auto& replica) { return is_calm(&replica.second); };
  if (gist != gist_ || !std::ranges::all_of(report.replicas, is_idle)) {
    news_until_ = report.sequence + kPartnerTicks;
  }
  gist_ = std::move(gist);
  return report.sequence <= news_until_;
}

std::vector<NodeName> ReportPace::due_for(const NodeReport& report, const NodeName& self,
                                          const Directory& directory, const Roster& roster) {
  serving_ticks_ = report.has_clients ? serving_ticks_ + 1 : 0;
  const std::map<NodeName, uint64_t> partners = partners_of(report, directory, roster);
  // Beside a replica that is behind, a chain's status goes by the other two's last read.
  const auto is_at_work = [](const auto& partner) { return partner.second == 1; };
  const bool news =
      has_news(report, directory, roster) || std::ranges::any_of(partners, is_at_work);
  const auto ticks_for = [&](const NodeName& node) {
    const NodeReport* theirs = roster.report_of(node);
    const bool serves = theirs != nullptr && theirs->has_clients;
    // Reports to a silent node only pile up, so they slow down until it speaks.
    if (roster.silent_for(node) >= Roster::kDownAfter) return kPartnerTicks;
    // Commands go only to a leader that has just been heard from.
    if (serves && report.leads) return uint64_t{1};
    const auto partner = partners.find(node);
    const uint64_t usual = partner == partners.end() ? kStrangerTicks : partner->second;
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
