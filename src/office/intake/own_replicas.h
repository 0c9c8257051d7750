// What the intake asks of the replicas on its own node, mostly to feed a lagging peer from them.
#pragma once

#include "base/runtime.h"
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
  // To the replica on any node.
  virtual void send_old_export(const NodeName& to, const OldExport& file,
                               Callback<Result<OldExport::Reply>> done) = 0;
};

}  // namespace weir::office
