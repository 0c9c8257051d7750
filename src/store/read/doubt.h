// The stretch in which a new lineage parted from an earlier one (LineageBreak::doubted_through).
// No hash tells which of its rows are repeats, so each is looked up in the earlier history.
#pragma once

#include <span>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// Gives the last era of `parts` its doubt, if `facts` has one. The era's pieces must be there.
void add_doubt(SnapshotParts& parts, const LineageBreak& facts);

// Those of the `doubted` indexes into `rows` that are not to be read. The rows have the era's own
// ids and shown positions.
Result<std::vector<size_t>> overruled_rows(const EraView& era, const Rows& rows,
                                           std::span<const size_t> doubted);

// Whether the event, in the era's own positions, is a request that an earlier lineage took again.
bool was_retried(const EraView& era, const AuditEvent& event);

}  // namespace weir::storage
