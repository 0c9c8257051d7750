// Which rollups a store should have (docs/internals/rollups.md). No I/O.
#pragma once

#include "store/lineage/history.h"
#include "store/read/cover.h"

namespace weir::storage {

// A run of the snapshot's pieces that should have one rollup.
struct RollupRun {
  size_t begin = 0;
  size_t end = 0;
  const Cover* cover = nullptr;  // if it has that
  bool is_final = false;         // no larger rollup will take its place
  bool is_small_step = false;    // few of its rows lie outside smaller rollups
};

// Visits the newest runs first, and each before the smaller ones inside it, until `visit` returns
// true. `bytes_of` gives the size of a rollup.
void for_each_run(const History& history, const SnapshotParts& parts,
                  absl::FunctionRef<uint64_t(const Cover&)> bytes_of,
                  absl::FunctionRef<bool(const RollupRun&)> visit);

}  // namespace weir::storage
