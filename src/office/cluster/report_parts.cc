#include "office/cluster/report_parts.h"

#include "base/tagged.h"
#include "office/cluster/report_pace.h"

namespace weir::office {
namespace {

constexpr uint64_t kSharedTicks = 4;
constexpr uint64_t kWholeTicks = 24;
constexpr uint64_t kNewsTicks = 8;  // so that it is in two reports at least
constexpr Duration kLagAtEaseMax = 1s;

using Entry = std::pair<std::string, ReplicaReport>;

}  // namespace

bool is_at_ease(const ReplicaReport& replica) {
  return is_calm(&replica) && replica.chain.state == ChainState::live && !replica.withheld &&
         replica.pool_digest == 0 && replica.chain.lag.value_or(Duration::max()) < kLagAtEaseMax;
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
    const std::string before = std::exchange(own.gist, gist_of(replica));
    if (own.gist != before || !is_at_ease(replica)) own.news_until = report.sequence + kNewsTicks;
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
  const auto is_shared = [&](const std::string& source) {
    const auto record = directory.sources.find(source);
    return record == directory.sources.end() || record->second.placement.move ||
           record->second.placement.is_replica(node) || theirs->landing.contains(source);
  };
  for (auto& [source, replica] : replicas_) {
    if (part.is_partial && now > replica.news_until && !(with_shared && is_shared(source)))
      continue;
    if (std::exchange(replica.encoded_at, now) != now) {
      replica.encoded = share(tagged::encode(*own.replicas.find(source)));
    }
    part.replicas.push_back(replica.encoded);
  }
  return part;
}

}  // namespace weir::office
