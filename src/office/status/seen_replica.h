// A replica as the status shows it: its last report, brought up to the present.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/cluster/roster.h"

namespace weir::office {

// A node reports at least every 0.8 s.
inline constexpr Duration kReportLate = 1200ms;

struct SeenReplica : ReplicaStatus {
  // `report` is the roster's, of a replica on `node`.
  SeenReplica(const NodeName& node, const ReplicaReport& report, const Roster& roster);

  bool is_open() const { return progress->state == ReplicaState::open; }

  const ReplicaReport* progress;
  Position position;
};

}  // namespace weir::office
