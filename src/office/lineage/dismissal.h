// Which history a dismissal keeps, and which epochs it sets aside.
//
// If two histories parted inside a gap, the store cannot tell them apart, and each replica takes
// the one that it heard first for the chain's own. So the replicas may differ on which is the
// rival. A dismissal settles that for all of them, by the majority.
#pragma once

#include "office/cluster/report.h"

namespace weir::office {

struct Dismissal {
  Descent kept;
  std::set<uint64_t> retired_epochs;
  bool is_disputed = false;  // some replica has taken another history for the chain's own
  bool drops_held = false;   // and holds spans behind the gap, which it must give up
};

// From the reports of the open replicas. Empty if none is forked.
std::optional<Dismissal> dismissal_among(const std::vector<const ReplicaReport*>& reports);

}  // namespace weir::office
