// What the directory records of the board's keepers.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Notes in the audit trail that boards may have been lost. And it keeps `Directory::seats` among
// the living keepers, so that a restore waits for no node that had gone before the backup.
std::optional<Patch> keeper_chore(const Directory& directory, const board::Roster& roster,
                                  const Roster& nodes);

// The board then lives on its reserve, which must last for the commands that make room.
bool keepers_are_full(const Roster& roster);

}  // namespace weir::office
