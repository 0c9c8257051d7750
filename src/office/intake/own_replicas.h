// What the forwarder asks of the replicas on its own node, to feed a lagging peer from them.
#pragma once

#include "base/transport.h"
#include "link/receive/solver.h"
#include "office/intake/deliveries.h"

namespace weir::office {

struct SolvedShards {
  Origin origin;
  std::vector<SolvedShard> shards;
};

class OwnReplicas {
 public:
  virtual ~OwnReplicas() = default;

  // The shards that the replica has solved from tagged packets since the last call.
  virtual SolvedShards take_solved(const std::string& source) = 0;
  // Sends `delivery`, each of whose labels names one such shard. Any that the replica no longer has
  // is left out.
  virtual void send_solved(const NodeName& to, BulkDelivery delivery) = 0;
};

}  // namespace weir::office
