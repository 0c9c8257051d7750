#include "office/control/retention_chore.h"

#include "office/control/keeper_chores.h"
#include "store/common/retention_vote.h"
#include "store/write/merge_plan.h"

namespace weir::office {
namespace {

// The least count, if most replicas are at the place where the chain was retired.
std::optional<Standstill> counted_standstill(const std::string& name, const SourceRecord& source,
                                             const Roster& roster) {
  std::vector<Standstill> counts;
  for (const NodeName& node : source.placement.replicas) {
    const ReplicaReport* replica = roster.replica_on(node, name);
    if (replica == nullptr || !replica->retention.standstill ||
        !is_in_force(source.retirement, name_of(replica->chain.state), replica->position,
                     replica->chain.newest)) {
      continue;
    }
    counts.push_back(*replica->retention.standstill);
    if (!counts.back().has_place_of(counts.front())) return std::nullopt;
  }
  if (counts.size() < source.placement.majority()) return std::nullopt;
  return std::ranges::min(counts, {}, &Standstill::log_time);
}

Duration step_of(const SourceRecord& source, const OfficeOptions& options) {
  Duration age = options.cold ? options.hot : Duration::max();
  if (source.retention)
    age = std::min(age, storage::Retention(source.retention->setting).shortest().value_or(age));
  return storage::pace_for(age);
}

}  // namespace

std::optional<Patch> retention_chore(const Directory& directory, const Roster& roster,
                                     Duration since_last) {
  Patch patch{.based_on = directory.version};
  const bool is_sparing = keepers_are_full(roster);
  bool is_due = false;
  std::vector<const RetentionReport*> reports;
  for (const auto& [name, source] : directory.sources) {
    reports.clear();
    for (const NodeName& node : source.placement.replicas) {
      if (const ReplicaReport* replica = roster.replica_on(node, name))
        reports.push_back(&replica->retention);
    }
    const RetentionRecord* next =
        storage::choose_proposal(source.retention, reports, Duration::max());
    if (next == nullptr) continue;
    const bool only_raises_floors = source.retention && source.retention->setting == next->setting;
    if (is_sparing && only_raises_floors &&
        std::ranges::none_of(reports, &RetentionReport::is_full))
      continue;
    patch.retentions[name] = *next;
    is_due = is_due || storage::choose_proposal(source.retention, reports, since_last) != nullptr;
  }
  return is_due ? std::optional(std::move(patch)) : std::nullopt;
}

std::optional<Patch> standstill_chore(const Directory& directory, const Roster& roster,
                                      const OfficeOptions& options) {
  if (keepers_are_full(roster)) return std::nullopt;
  Patch patch{.based_on = directory.version};
  bool is_due = false;
  for (const auto& [name, source] : directory.sources) {
    if (!source.retirement || !source.retirement->ages) continue;
    const std::optional<Standstill> counted = counted_standstill(name, source, roster);
    if (!counted) continue;
    std::vector<Standstill>& recorded = (patch.sources[name] = source).standstills;
    if (recorded.empty() || !recorded.back().has_place_of(*counted)) {
      recorded.push_back(*counted);
      is_due = true;
    }
    Duration& log_time = recorded.back().log_time;
    is_due = is_due || counted->log_time - log_time >= step_of(source, options);
    log_time = std::max(log_time, counted->log_time);
  }
  return is_due ? std::optional(std::move(patch)) : std::nullopt;
}

}  // namespace weir::office
