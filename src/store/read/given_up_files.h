// Cold files whose objects are lost, and that a lineage break has given up. Their stubs stay, with
// their deletions and the names that they register. From that break on, each is read as a file
// without rows. A reading from before it still needs the object, so no mark changes its answer.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

inline bool gives_up_files(const ShownBreak& shown) { return !shown.facts.given_up.empty(); }
bool is_given_up(std::span<const LineageBreak> breaks, const Stored& stored);

// What is read in place of such a stub.
Stored without_rows(Stored stub);

// One whose earlier positions do without those files too.
Snapshot always_without_given_up_files(const Snapshot& snapshot);

// For `parts` that are about to lose these breaks.
void need_files_again(std::span<const ShownBreak> breaks, SnapshotParts& parts);

}  // namespace weir::storage
