// What queries get of a chain while its point stands still behind a replica. That is so if the
// others are down, or their disks are full.
#pragma once

#include "office/cluster/directory.h"
#include "office/status/seen_replica.h"

namespace weir::office {

struct HeldReads {
  const SeenReplica* reader = nullptr;  // that is beyond the point
  const SeenReplica* stuck = nullptr;   // the next one, if another is open
};
std::optional<HeldReads> held_reads(const std::vector<const SeenReplica*>& reports,
                                    Position applied);

// Gives `chain` the figures of a read, and a gap for what the reader has beyond `applied`.
void show_as_read(const HeldReads& held, Position applied, ChainReport& chain);

}  // namespace weir::office
