#include "office/cluster/roster.h"

#include "base/wall.h"

namespace weir::office {
namespace {

// NTP may slew a monotonic clock by one part in this many.
constexpr int64_t kSlewDivisor = 2000;

}  // namespace

bool Roster::may_have_slept() const {
  return wall_ns_ && clock_->wall_ns() >
                         add_saturating(*wall_ns_, (clock_->now() - now_ + kAbsentAfter).count());
}

bool Roster::is_in_step() const {
  return in_step_at_ >= awake_since_ && clock_now() - *in_step_at_ < kDownAfter &&
         !may_have_slept();
}

void Roster::tick(Duration now) {
  const Duration absent = now - now_ - kAbsentAfter;
  const bool has_slept = may_have_slept();
  now_ = now;
  if (clock_ != nullptr) wall_ns_ = clock_->wall_ns();
  if ((has_slept || absent > 0s) && !sent_at_.empty()) woke_before_ = sent_at_.rbegin()->first + 1;
  if (has_slept) {
    slept_before_ = woke_before_;
    awake_since_ = now;
    sent_at_.clear();
    for (auto& [node, entry] : entries_) entry.clock_lead.reset();
  }
  if (absent <= 0s) return;
  started_ += absent;
  for (auto& [node, entry] : entries_) entry.heard += absent;
}

// When the report was made, at the earliest, by this node's clock. An echo is late by one way
// there and one way back, so the best of the earlier ones counts too. No report is made after it
// has come, which corrects that for a machine that has slept.
Duration Roster::made_at_least(Entry& entry, const NodeReport& report, const Echo& echo) const {
  const Duration now = clock_now();
  std::optional<Duration>& lead = entry.clock_lead;
  if (report.boot != entry.report.boot) lead.reset();
  if (lead) *lead -= (now - entry.came_at) / kSlewDivisor;
  if (echo.clock && echo.sequence >= slept_before_)
    lead = std::max(lead, std::optional(*echo.clock - report.made_at));
  if (!lead) return now;
  lead = std::min(*lead, now - report.made_at);
  return report.made_at + *lead;
}

void Roster::list_replicas(Entry& entry, NodeReport& report) {
  const bool was_up = entry.report.sequence > 0 && now_ - entry.heard < kDownAfter;
  const auto has_gone = [&](const auto& listed) {
    const std::string& source = listed.first;
    const bool is_gone =
        report.follows == 0 ? !report.replicas.contains(source) : report.gone.contains(source);
    if (is_gone) news_.insert(source);
    return is_gone;
  };
  if (report.follows == 0 || !report.gone.empty()) absl::erase_if(entry.replicas, has_gone);
  if (!was_up) {
    for (auto& [source, listed] : entry.replicas) listed.moved_at = now_;
  }
  for (auto& [source, replica] : std::exchange(report.replicas, {})) {
    Listed& listed = entry.replicas[source];
    const ReplicaReport* last = listed.replica.get();
    if (last == nullptr || last->position != replica.position || last->state != replica.state)
      listed.moved_at = now_;
    if (last == nullptr || last->gist != replica.gist ||
        last->lag_corrections != replica.lag_corrections)
      news_.insert(source);
    listed.replica = std::make_shared<const ReplicaReport>(std::move(replica));
  }
}

void Roster::record(const NodeName& node, NodeReport report, const Echo& echo) {
  const NodeReport* last = last_report_of(node);
  const bool is_same_process = last != nullptr && last->boot == report.boot;
  if (is_same_process ? report.sequence <= last->sequence : report.follows != 0) return;
  Entry& entry = entries_[node];
  const Duration made_at = made_at_least(entry, report, echo);
  entry.lacks_changes =
      report.follows != 0 && (entry.lacks_changes || report.follows != entry.report.sequence);
  if (!entry.lacks_changes) entry.whole_as_of = made_at;
  list_replicas(entry, report);
  entry.report = std::move(report);
  entry.heard = now_;
  entry.came_at = clock_now();
  entry.echo = echo.sequence;
  by_name_[node] = &entry;
}

auto Roster::find(const NodeName& node) const -> const Entry* {
  const auto entry = by_name_.find(node);
  return entry == by_name_.end() ? nullptr : entry->second;
}

auto Roster::find_up(const NodeName& node) const -> const Entry* {
  const Entry* entry = find(node);
  return entry != nullptr && now_ - entry->heard < kDownAfter ? entry : nullptr;
}

auto Roster::listed_in(const Entry* entry, const std::string& source) -> const Listed* {
  if (entry == nullptr) return nullptr;
  const auto listed = entry->replicas.find(source);
  return listed == entry->replicas.end() ? nullptr : &listed->second;
}

Echo Roster::echo_for(const NodeName& node) const {
  const Entry* entry = find(node);
  if (entry == nullptr) return {};
  const Duration held = clock_now() - entry->came_at;
  return {entry->report.sequence, entry->report.boot,
          entry->report.made_at + held - held / kSlewDivisor, entry->lacks_changes};
}

Duration Roster::age_of(const NodeName& node) const {
  const Entry* entry = find(node);
  return clock_now() - (entry == nullptr ? started_ : entry->whole_as_of);
}

bool Roster::is_age_known(const NodeName& node) const {
  const Entry* entry = find(node);
  return entry != nullptr && entry->echo >= slept_before_ && !may_have_slept();
}

void Roster::note_own_report(uint64_t sequence) {
  sent_at_[sequence] = now_;
  if (std::ssize(sent_at_) > kDownAfter / kReportEvery) sent_at_.erase(sent_at_.begin());
}

bool Roster::is_heard_since_waking(const NodeName& node) const {
  const auto entry = entries_.find(node);
  if (entry == entries_.end() || may_have_slept()) return false;
  const uint64_t echo = entry->second.echo;
  const Duration now = clock_now();
  if (now - now_ <= kAbsentAfter && echo >= woke_before_) return true;
  // After a short pause, an answer to an earlier report is still young enough.
  const auto sent = sent_at_.find(echo);
  return sent != sent_at_.end() && now - sent->second < kDownAfter;
}

uint64_t Roster::latest_directory_version() const {
  uint64_t version = 0;
  for (const auto& [node, entry] : entries_) {
    if (is_up(node)) version = std::max(version, entry.report.directory_version);
  }
  return version;
}

const NodeReport* Roster::report_of(const NodeName& node) const {
  const Entry* entry = find_up(node);
  return entry == nullptr ? nullptr : &entry->report;
}

const NodeReport* Roster::last_report_of(const NodeName& node) const {
  const Entry* entry = find(node);
  return entry == nullptr ? nullptr : &entry->report;
}

const ReplicaReport* Roster::last_replica_on(const NodeName& node,
                                             const std::string& source) const {
  const Listed* listed = listed_in(find(node), source);
  return listed == nullptr ? nullptr : listed->replica.get();
}

std::shared_ptr<const ReplicaReport> Roster::share_last_replica_on(
    const NodeName& node, const std::string& source) const {
  const Listed* listed = listed_in(find(node), source);
  return listed == nullptr ? nullptr : listed->replica;
}

void Roster::for_each_replica_on(
    const NodeName& node,
    absl::FunctionRef<void(const std::string&, const ReplicaReport&)> visit) const {
  if (const Entry* entry = find_up(node)) {
    for (const auto& [source, listed] : entry->replicas) visit(source, *listed.replica);
  }
}

const ReplicaReport* Roster::replica_on(const NodeName& node, const std::string& source) const {
  const Listed* listed = listed_in(find_up(node), source);
  return listed == nullptr ? nullptr : listed->replica.get();
}

bool Roster::is_open(const NodeName& node, const std::string& source) const {
  const ReplicaReport* replica = replica_on(node, source);
  return replica != nullptr && replica->state == ReplicaState::open;
}

std::vector<NodeName> Roster::nodes() const {
  std::vector<NodeName> names;
  names.reserve(entries_.size());
  for (const auto& [node, entry] : entries_) names.push_back(node);
  return names;
}

void Roster::note_laggards(uint64_t directory_version) {
  for (const auto& [node, entry] : entries_) {
    if (is_up(node) && entry.report.directory_version < directory_version) {
      lagging_since_.try_emplace(node, now_);
    } else {
      lagging_since_.erase(node);
    }
  }
}

Duration Roster::stuck_for(const NodeName& node) const {
  const NodeReport* report = report_of(node);
  if (report == nullptr) return 0s;
  const auto lagging = lagging_since_.find(node);
  return std::max(report->disk_stalled_for,
                  lagging != lagging_since_.end() ? now_ - lagging->second : Duration{});
}

bool Roster::is_stuck_in_fork(const NodeName& node, const std::string& source,
                              uint64_t rulings) const {
  const ReplicaReport* replica = replica_on(node, source);
  return replica != nullptr && replica->fork && replica->fork->rulings < rulings && is_stuck(node);
}

Duration Roster::still_for(const NodeName& node, const std::string& source) const {
  const Listed* listed = listed_in(find_up(node), source);
  return listed != nullptr ? now_ - listed->moved_at : 0s;
}

Duration Roster::silent_for(const NodeName& node) const {
  const auto entry = entries_.find(node);
  return now_ - (entry == entries_.end() ? started_ : entry->second.heard);
}

}  // namespace weir::office
