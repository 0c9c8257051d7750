// What queries get of a chain, which may be less than two of its replicas have.
//
// Say that A and C agreed on 90 in a read, and have both gone on to 100, while B's disk is full at
// 40. If C dies, or is cut off from A, queries get 90 (replica/quorum_read.h). Nobody knows of that
// until a read has tried, so the status shows 90 all along.
#pragma once

#include "office/cluster/directory.h"
#include "office/status/seen_replica.h"

namespace weir::office {

// What all open replicas have, or what a read has shown if that is more. A replica that is not
// heard may be stuck, so it counts with its last report. Empty if too few are open for any read.
std::optional<Position> position_as_read(const std::string& source, const Placement& placement,
                                         const Roster& roster);

struct HeldReads {
  const SeenReplica* reader = nullptr;  // whose last read ended at an earlier point
  const SeenReplica* stuck = nullptr;   // and the one that is still behind it
};
std::optional<HeldReads> held_reads(const std::vector<const SeenReplica*>& reports);

// Gives `chain` the figures of that read, and a gap for what the reader has beyond `applied`.
void show_as_read(const HeldReads& held, Position applied, ChainReport& chain);

}  // namespace weir::office
