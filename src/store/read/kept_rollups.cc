#include "store/read/kept_rollups.h"

#include "store/read/snapshot_parts.h"

namespace weir {

using namespace storage;

std::optional<int64_t> rolled_up_through_ns(const Snapshot& snapshot, SeriesId series) {
  std::optional<int64_t> through_ns;
  for (const Erased& rows : snapshot.parts().rolled_up) {
    if (rows.through_ns > through_ns && rows.expired(snapshot.catalog().name(series)))
      through_ns = rows.through_ns;
  }
  return through_ns;
}

Snapshot with_kept_rollups(const Snapshot& snapshot, SeriesId series) {
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  parts->reads_kept_rollups = true;
  parts->memo = nullptr;
  std::erase_if(parts->lapses, [name = snapshot.catalog().name(series)](const Lapse& lapse) {
    return lapse.keeps_rollups && lapse.keeps_rollups(name);
  });
  return Snapshot(std::move(parts), snapshot.progress());
}

}  // namespace weir
