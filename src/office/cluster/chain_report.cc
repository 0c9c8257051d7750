#include "office/cluster/chain_report.h"

#include "base/hash.h"
#include "base/tagged.h"
#include "office/cluster/enum_names.h"
#include "office/cluster/report_pace.h"

namespace weir::office {
namespace {

// Figures that always move are left out, and so are the alarms' texts, which quote them.
uint64_t gist_of(const ReplicaReport& replica, const ReplicaStatus& status) {
  const RetentionReport& retention = replica.retention;
  const ChainReport& chain = status.chain;
  std::string gist;
  note_in(gist, replica.state, replica.placement_version, is_at_ease(replica), replica.trails,
          replica.copies_later, replica.hears_nothing, retention.setting,
          retention.proposal.value_or(RetentionRecord{}).setting, retention.floors,
          retention.has_rows, retention.is_full, replica.holdings.breaks, replica.holdings.damaged,
          chain.state, chain.lag.has_value(), chain.lag_basis);
  if (chain.state == ChainState::silent) note_in(gist, replica.position, chain.complete_through_ns);
  for (const Alarm& alarm : status.alarms) gist += alarm.code;
  for (const ChainAlarm& alarm : chain.alarms) gist += alarm.alarm.code;
  return checksum(gist);
}

}  // namespace

std::string_view name_of(LagBasis basis) {
  return name_in(std::to_array<std::string_view>({"clocks", "least_delay"}), basis);
}

std::string_view name_of(Leg leg) {
  return name_in(std::to_array<std::string_view>(
                     {"none", "plant", "diode", "gateway", "wan", "office", "gateway_or_wan"}),
                 leg);
}

ChainProgress progress_of(const ChainReport& chain) {
  const bool is_halted = chain.state == ChainState::halted && !chain.alarms.empty();
  return {.state = chain.state,
          .lag = chain.lag,
          .clock_offset = chain.clock_offset,
          .plant_clock = chain.plant_clock,
          .newest = chain.newest,
          .complete_through_ns = chain.complete_through_ns,
          .gaps = chain.gaps,
          .catch_up = chain.catch_up,
          .successor = chain.successor,
          .halt = is_halted ? std::optional(chain.alarms.front()) : std::nullopt,
          .has_two_diodes = !chain.diodes.empty()};
}

void attach(const ReplicaStatus& status, ReplicaReport& report) {
  report.gist = gist_of(report, status);
  report.status = share(tagged::encode(status));
}

ReplicaStatus status_in(const ReplicaReport& report) {
  const ReplicaStatus unreadable{.chain = {.lag_unknown = "its replica's report cannot be read"}};
  return report.status ? tagged::decode<ReplicaStatus>(*report.status).value_or(unreadable)
                       : unreadable;
}

}  // namespace weir::office
