// Where a snapshot may lack rows because retention has erased them.
//
// For a series, that is all times up to kClockLeadMax after its last erased row was written, and
// the times of its erased rows that were stamped further ahead (span/ahead.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

class ErasedRows {
 public:
  // Reads the disk if rules have erased rows. `lack` says why the reader must not do without them.
  static Result<std::shared_ptr<const ErasedRows>> of(const SnapshotParts& parts, Status lack,
                                                      std::string remedy);

  // Each fails as `lack` does if such a row may be among those selected.
  Status check(const Selection& selection) const;
  // Here, only the times from each series' row in `newest` on count.
  Status check_newest(const Selection& selection, const Rows& newest) const;

 private:
  Status check(SeriesId series, int64_t from_ns, int64_t to_ns) const;

  Status lack_;
  std::string remedy_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<Erased> erased_;
  absl::flat_hash_map<SeriesId, std::vector<StampedAhead>> ahead_;  // one for each era
};

}  // namespace weir::storage
