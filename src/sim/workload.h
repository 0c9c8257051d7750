// What the simulated clients ask of a plant, and how a snapshot is read back as a View.
#pragma once

#include "plant/log/entry.h"
#include "sim/ledger.h"
#include "sim/run.h"
#include "store/read/snapshot.h"

namespace weir::sim {

// The series of the rows that `View::expired_rows` counts.
inline constexpr std::string_view kScratchKey = "scratch";

// Rewrites a few hot cells with values of every type, and now and then names a new series.
Effects random_write(Run& run, RequestId id);
// The line protocol of `effects`, with the request's trace.
std::string lines_of(RequestId id, const Effects& effects);

// Deletes a stretch of one hot series, if `catalog` has it. The audit event is its trace.
std::pair<Act, Effects> random_deletion(Run& run, RequestId id, const Catalog& catalog);

// `corrupt` if the snapshot's files are damaged; a violation if it shows a cell twice. The traces
// of deletions never expire, so those up to `floor` are left out here. With `first`, only the times
// from there on are read, which gives the traces of that request and of later ones.
Result<View> view_of(const Snapshot& snapshot, Position floor = {}, RequestId first = 0);

}  // namespace weir::sim
