// Puts the retention records that replicas propose into the directory, many in one entry.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/options.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Empty unless some chain's is due, `since_last` after the last such patch.
std::optional<Patch> retention_chore(const Directory& directory, const Roster& roster,
                                     Duration since_last);

// Records how long the retired chains have stood still (store/lineage/standstill.h). Empty unless
// one's record is behind by the pace of the shortest age that matters.
std::optional<Patch> standstill_chore(const Directory& directory, const Roster& roster,
                                      const OfficeOptions& options);

}  // namespace weir::office
