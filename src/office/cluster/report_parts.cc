#include "office/cluster/report_parts.h"

#include "base/tagged.h"
#include "office/cluster/report_pace.h"

namespace weir::office {
namespace {

constexpr uint64_t kSharedTicks = 4;
constexpr uint64_t kWholeTicks = 24;
constexpr uint64_t kNewsTicks = 8;  // so that it is in two reports at least
constexpr Duration kLagWorthTelling = 1s;

using Entry = std::pair<std::string, ReplicaReport>;

std::string news_of(const ReplicaReport& replica) {
  return gist_of(replica) + static_cast<char>(replica.state) + (is_at_ease(replica) ? 'e' : '-') +
         (replica.chain.lag >= kLagWorthTelling ? 'l' : '-');
}

bool acts_on(const std::string& source, const SourceRecord& record, const NodeName& node,
             const NodeReport& its) {
  const std::optional<Move>& move = record.placement.move;
  return record.placement.is_replica(node) || its.landing.contains(source) ||
         (move && move->joining == node) || (its.leads && (move || record.pending_break));
}

}  // namespace

bool is_at_ease(const ReplicaReport& replica) {
  return is_calm(&replica) && !replica.withheld && replica.pool_digest == 0;
}

bool is_at_ease(const std::string& source, const Placement& placement, const Roster& roster) {
  return !placement.move && std::ranges::all_of(placement.replicas, [&](const NodeName& node) {
    const ReplicaReport* replica = roster.replica_on(node, source);
    return replica != nullptr ? is_at_ease(*replica) : !roster.is_up(node);
  });
}

Status ReportPart::add_to(NodeReport& report) const {
  report.is_partial = is_partial;
  for (const SharedBytes& bytes : replicas) {
    WEIR_ASSIGN(Entry entry, tagged::decode<Entry>(*bytes));
    report.replicas.insert(report.replicas.end(), std::move(entry));
  }
  return ok();
}

void ReportParts::note(const NodeReport& report) {
  for (const auto& [source, replica] : report.replicas) {
    OwnReplica& own = replicas_[source];
    const std::string before = std::exchange(own.gist, news_of(replica));
    if (own.gist != before) own.news_until = report.sequence + kNewsTicks;
    own.is_at_work = !is_at_ease(replica);
  }
  const auto has_gone = [&](const auto& own) { return !report.replicas.contains(own.first); };
  // Only a whole report can say so.
  if (!report.is_partial && std::erase_if(replicas_, has_gone) > 0) receivers_.clear();
}

ReportPart ReportParts::part_for(const NodeName& node, const NodeName& self, const NodeReport& own,
                                 const Directory& directory, const Roster& roster) {
  const uint64_t now = own.sequence;
  const NodeReport* theirs = roster.report_of(node);
  Receiver& receiver = receivers_[node];
  const bool has_the_rest = theirs != nullptr && !theirs->unheard.contains(self) &&
                            std::exchange(receiver.boot, theirs->boot) == theirs->boot;
  ReportPart part{.is_partial = has_the_rest && own.replicas.size() > kFewReplicas &&
                                now < receiver.whole_at + kWholeTicks};
  const bool with_shared = !part.is_partial || now >= receiver.shared_at + kSharedTicks;
  if (!part.is_partial) receiver.whole_at = now;
  if (with_shared) receiver.shared_at = now;
  const auto is_due = [&](const std::string& source, const OwnReplica& replica) {
    const bool is_news = now <= replica.news_until;
    if (with_shared && is_news) return true;
    if (!with_shared && !is_news && !replica.is_at_work) return false;
    const auto record = directory.sources.find(source);
    return record == directory.sources.end() || acts_on(source, record->second, node, *theirs);
  };
  for (auto& [source, replica] : replicas_) {
    if (part.is_partial && !is_due(source, replica)) continue;
    if (std::exchange(replica.encoded_at, now) != now) {
      replica.encoded = share(tagged::encode(*own.replicas.find(source)));
    }
    part.replicas.push_back(replica.encoded);
  }
  return part;
}

}  // namespace weir::office
