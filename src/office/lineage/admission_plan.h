// The breaks by which a chain would come to show the spans that it has left out
// (docs/internals/office.md).
#pragma once

#include "office/cluster/history_facts.h"
#include "office/lineage/heads.h"
#include "store/office_store.h"

namespace weir::office {

struct AdmissionPlan {
  // The latest comes first, since each loses to those before it, unless it goes on from them.
  std::vector<Admission> runs;
  // The store shows all spans of these files, though no one era does.
  std::vector<storage::PoolName> needless;
};

// Gives the work for a lane. `followed` has the boundaries of the chain's own history.
absl::AnyInvocable<Result<AdmissionPlan>()> plan_admission(std::vector<storage::PoolName> left_out,
                                                           const OfficeStore& store,
                                                           const Heads& heads, const SpanTree& tree,
                                                           Landmarks followed);

// Whether a break now would leave the newest era whole, and its seam too.
bool may_admit(const OfficeStore& store);

}  // namespace weir::office
