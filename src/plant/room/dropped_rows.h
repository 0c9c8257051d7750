// What a node's reads would lack, once it has dropped files ahead of the retention.
#pragma once

#include "plant/replica/replica.h"

namespace weir {

class DroppedRows {
 public:
  // What a read does about rows that every node has dropped.
  enum class Lost : uint8_t { refuse, leave_out };

  explicit DroppedRows(Replica& replica) : replica_(replica) {}

  // The peers that are in step, and have such files. The one that keeps most comes first.
  std::vector<NodeName> peers_that_keep_more() const;
  // `unavailable` if there is such a peer, or may be.
  Status check_keeps_most() const;
  // A read of the result fails if it may need rows that this node has dropped: as `unavailable` if
  // a peer that cannot answer may have them, and otherwise as `refused`.
  Result<SnapshotPtr> guard(SnapshotPtr snapshot, Lost lost = Lost::refuse) const;

 private:
  bool has_evicted() const;

  Replica& replica_;
};

}  // namespace weir
