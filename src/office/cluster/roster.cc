#include "office/cluster/roster.h"

#include "base/wall.h"

namespace weir::office {
namespace {

// Gives `later` the replicas that it lacks. Their clocks have gone on meanwhile.
void carry_over(NodeReport& earlier, NodeReport& later) {
  const Duration passed = later.made_at - earlier.made_at;
  for (auto& [source, replica] : earlier.replicas) {
    replica.wall_ns = add_saturating(replica.wall_ns, passed.count());
    if (replica.chain.plant_clock) replica.chain.plant_clock->log_time += passed;
  }
  for (auto& [source, replica] : later.replicas) earlier.replicas[source] = std::move(replica);
  later.replicas = std::move(earlier.replicas);
  later.is_partial = false;
}

}  // namespace

bool Roster::may_have_slept() const {
  return wall_ns_ && clock_->wall_ns() >
                         add_saturating(*wall_ns_, (clock_->now() - now_ + kAbsentAfter).count());
}

void Roster::tick(Duration now) {
  const Duration absent = now - now_ - kAbsentAfter;
  const bool has_slept = may_have_slept();
  now_ = now;
  if (clock_ != nullptr) wall_ns_ = clock_->wall_ns();
  if ((has_slept || absent > 0s) && !sent_at_.empty()) woke_before_ = sent_at_.rbegin()->first + 1;
  if (has_slept) sent_at_.clear();
  if (absent <= 0s) return;
  started_ += absent;
  for (auto& [node, entry] : entries_) entry.heard += absent;
}

void Roster::record(const NodeName& node, NodeReport report, uint64_t echo) {
  if (report.is_partial && (!is_up(node) || report_of(node)->boot != report.boot)) return;
  Entry& entry = entries_[node];
  if (report.boot == entry.report.boot && report.sequence <= entry.report.sequence) return;
  for (const auto& [source, replica] : report.replicas) {
    const ReplicaReport* last = replica_on(node, source);
    const bool is_still =
        last != nullptr && last->position == replica.position && last->state == replica.state;
    if (!is_still) entry.replicas[source].moved_at = now_;
  }
  const size_t count_before = entry.report.replicas.size();
  const bool is_partial = report.is_partial;
  if (is_partial) carry_over(entry.report, report);
  entry.report = std::move(report);
  entry.heard = now_;
  entry.echo = echo;
  by_name_[node] = &entry;
  // `carry_over` leaves each replica where it was.
  if (is_partial && entry.report.replicas.size() == count_before) return;
  for (auto& [source, listed] : entry.replicas) listed.replica = nullptr;
  for (const auto& [source, replica] : entry.report.replicas)
    entry.replicas[source].replica = &replica;
}

auto Roster::find(const NodeName& node) const -> const Entry* {
  const auto entry = by_name_.find(node);
  return entry == by_name_.end() ? nullptr : entry->second;
}

auto Roster::find_up(const NodeName& node) const -> const Entry* {
  const Entry* entry = find(node);
  return entry != nullptr && now_ - entry->heard < kDownAfter ? entry : nullptr;
}

auto Roster::listed_in(const Entry* entry, const std::string& source) -> Listed {
  if (entry == nullptr) return {};
  const auto listed = entry->replicas.find(source);
  return listed == entry->replicas.end() ? Listed() : listed->second;
}

std::map<NodeName, uint64_t> Roster::echoes() const {
  std::map<NodeName, uint64_t> echoes;
  for (const auto& [node, entry] : entries_) echoes[node] = entry.report.sequence;
  return echoes;
}

void Roster::note_own_report(uint64_t sequence) {
  sent_at_[sequence] = now_;
  if (std::ssize(sent_at_) > kDownAfter / kReportEvery) sent_at_.erase(sent_at_.begin());
}

bool Roster::is_heard_since_waking(const NodeName& node) const {
  const auto entry = entries_.find(node);
  if (entry == entries_.end() || may_have_slept()) return false;
  const uint64_t echo = entry->second.echo;
  const Duration now = clock_ == nullptr ? now_ : clock_->now();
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
  return listed_in(find(node), source).replica;
}

const ReplicaReport* Roster::replica_on(const NodeName& node, const std::string& source) const {
  return listed_in(find_up(node), source).replica;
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
  const Listed listed = listed_in(find_up(node), source);
  return listed.replica != nullptr ? now_ - listed.moved_at : 0s;
}

Duration Roster::silent_for(const NodeName& node) const {
  const auto entry = entries_.find(node);
  return now_ - (entry == entries_.end() ? started_ : entry->second.heard);
}

}  // namespace weir::office
