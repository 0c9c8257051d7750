#include "office/status/seen_replica.h"

namespace weir::office {

// Its node would have corrected a lag that stays as it was (lag/told_lag.h), so each of that node's
// reports vouches for it. But nothing shows that it has had a file since the last of those.
SeenReplica::SeenReplica(const NodeName& node, const ReplicaReport& report, const Roster& roster)
    : ReplicaStatus(status_in(report)), progress(&report), position(report.position) {
  const Duration vouched_for = roster.last_report_of(node)->made_at - report.made_at;
  const Duration age = roster.age_of(node);
  if (chain.plant_clock) chain.plant_clock->log_time += vouched_for;
  if (chain.silent_for && report.hears_nothing) *chain.silent_for += vouched_for + age;
  if (!chain.lag) return;
  if (lag_grows) *chain.lag += vouched_for;
  if (lag_grows || age >= kReportLate) *chain.lag += age;
  if (!roster.is_age_known(node)) chain.lag_basis = LagBasis::least_delay;
}

}  // namespace weir::office
