#include "office/cluster/report_parts.h"

#include "base/tagged.h"
#include "office/cluster/report_pace.h"

namespace weir::office {
namespace {

constexpr uint64_t kMovingTicks = 24;
constexpr uint64_t kSilentTicks = 320;

using Entry = std::pair<std::string, ReplicaReport>;

bool acts_on(const std::string& source, const SourceRecord& record, const NodeName& node,
             const NodeReport& its) {
  const std::optional<Move>& move = record.placement.move;
  return record.placement.is_replica(node) || its.landing.contains(source) ||
         (move && move->joining == node) || (its.leads && (move || record.pending_break));
}

}  // namespace

Status ReportPart::add_to(NodeReport& report) const {
  report.follows = follows;
  for (const SharedBytes& bytes : replicas) {
    WEIR_ASSIGN(Entry entry, tagged::decode<Entry>(*bytes));
    report.replicas.insert(report.replicas.end(), std::move(entry));
  }
  return ok();
}

bool ReportParts::note(const NodeReport& report) {
  now_ = report.sequence;
  bool has_news = false;
  for (const auto& [source, replica] : report.replicas) {
    const auto [entry, is_new] = replicas_.try_emplace(source);
    OwnReplica& own = entry->second;
    const bool differs = is_new || own.gist != replica.gist;
    const bool is_news = differs || own.lag_corrections != replica.lag_corrections;
    own = {.gist = replica.gist,
           .lag_corrections = replica.lag_corrections,
           .is_silent = replica.chain.state == ChainState::silent && is_at_ease(replica),
           .made_at = now_,
           .news_at = is_news ? now_ : own.news_at};
    has_news |= differs;
  }
  for (const std::string& source : report.gone) {
    replicas_.erase(source);
    for (auto& [node, receiver] : receivers_) receiver.lacks_some = true;
  }
  return has_news || !report.gone.empty();
}

// An echo from before the last whole report says nothing of what the node has now.
void ReportParts::hear(const NodeName& node, uint64_t its_boot, const Echo& echo) {
  Receiver& receiver = receivers_[node];
  receiver.lacks_some |= std::exchange(receiver.boot, its_boot) != its_boot || echo.sequence == 0 ||
                         (echo.lacks_changes && echo.sequence >= receiver.whole_at);
}

ReportPart ReportParts::part_for(const NodeName& node, const NodeName& self,
                                 const Directory& directory, const Roster& roster) {
  const NodeReport* theirs = roster.report_of(node);
  Receiver& receiver = receivers_[node];
  const Receiver before = receiver;
  // A node that is not heard cannot say what it lacks, and may well hear this one.
  const bool is_whole = before.lacks_some || replicas_.size() <= kFewReplicas ||
                        (theirs == nullptr && now_ >= before.whole_at + kMovingTicks);
  receiver.lacks_some = false;
  receiver.sent_at = now_;
  if (is_whole) receiver.whole_at = now_;
  if (is_whole || now_ >= before.moving_at + kMovingTicks) receiver.moving_at = now_;
  if (is_whole || now_ >= before.silent_at + kSilentTicks) receiver.silent_at = now_;
  const auto is_due = [&](const std::string& source, const OwnReplica& replica) {
    if (replica.news_at > before.sent_at) return true;
    const auto turn = replica.is_silent ? &Receiver::silent_at : &Receiver::moving_at;
    if (receiver.*turn == now_ && replica.made_at > before.*turn) return true;
    if (replica.made_at <= before.sent_at || theirs == nullptr) return false;
    const auto record = directory.sources.find(source);
    return record == directory.sources.end() || acts_on(source, record->second, node, *theirs);
  };
  ReportPart part{.follows = is_whole ? 0 : before.sent_at};
  for (auto& [source, replica] : replicas_) {
    if (!is_whole && !is_due(source, replica)) continue;
    if (!replica.encoded) {
      const ReplicaReport* report = roster.last_replica_on(self, source);
      WEIR_CHECK(report != nullptr);
      replica.encoded = share(tagged::encode(Entry(source, *report)));
    }
    part.replicas.push_back(replica.encoded);
  }
  return part;
}

}  // namespace weir::office
