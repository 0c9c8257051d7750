#pragma once

#include "node/rollout.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

Rollout survey_rollout(const Directory& directory, const Roster& roster, Rollout::Depth depth);

}  // namespace weir::office
