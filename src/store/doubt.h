// The stretch in which a new lineage parted from an earlier one (LineageBreak::doubted_through).
// It is read as if written at the parting: over all before, and under all that was written since.
#pragma once

#include <span>

#include "store/snapshot_parts.h"

namespace weir::storage {

// Gives `era`, which is to follow all of `earlier`, its doubt if `facts` has one.
void add_doubt(EraView& era, const LineageBreak& facts, const SnapshotParts& earlier);

// Those of the `doubted` indexes into `rows` that a later write or deletion overrules. The rows
// have the era's own ids and shown positions.
Result<std::vector<size_t>> overruled_rows(const EraView& era, const Rows& rows,
                                           std::span<const size_t> doubted);

// Whether the event, in the era's own positions, is a request that an earlier lineage took again.
bool was_retried(const EraView& era, const AuditEvent& event);

}  // namespace weir::storage
