// All that a survey knows of how reads are kept from going back.
//
// A statement passes the barrier once, after it has come, and gets a point for each chain. Whatever
// a holder then reads for that point is no shorter than any read that had ended before the
// statement came, and no later read is shorter than it. The scans need no loop and no further
// confirmation.
#pragma once

#include "query/protocol.h"

namespace weir {

// Sorted. Nothing stands for all sources.
using WantedSources = std::optional<std::vector<std::string>>;

struct Points {
  struct Chain {
    uint32_t source = 0;  // its index in `sources`
    // The node to read it at, which is one of its location's. Null if it has no point just now.
    const ReplicaAddress* holder = nullptr;
    ChainPoint point;
  };

  Locations sources;          // has each source and sensor catalog that any read had shown
  std::vector<Chain> chains;  // at least the wanted ones, in the order of `sources`
  DirectoryStates directories;
};
using PointsPtr = std::shared_ptr<const Points>;

// Thread-safe.
class Barrier {
 public:
  virtual ~Barrier() = default;

  // `done` runs on any thread, and must be brief. By then this node also knows of each revocation
  // that had succeeded. The same points should come as one object for as long as they last.
  virtual void pass(const WantedSources& wanted, Callback<Result<PointsPtr>> done) = 0;
  // Whether `pass` would probably wait for long, and then lack a point.
  virtual bool is_stuck(const WantedSources& /*wanted*/) { return false; }

  // At a holder. Null if it cannot read the chain for that point.
  virtual std::shared_ptr<const PinnedSource> snapshot_at(const ChainAt& chain) = 0;
};

}  // namespace weir
