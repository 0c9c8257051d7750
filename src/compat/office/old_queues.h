// What releases 0.2 and 0.3 left of packets on their way in, where each replica solved them.
//
// A replica's unfinished spans go to this node's solver (compat/link/old_partials.h). So do the
// verified packets that waited in `queue/` for a replica.
#pragma once

#include "gateway/engine.h"

namespace weir::office {

class OldQueues {
 public:
  // Blocks, so call it before the loop runs.
  OldQueues(Environment environment, const std::string& data_folder, gateway::Engine& engine);

  // Goes on with each chain that `is_ready`. Call it every tick.
  void take_in(const Keyring& keys, absl::FunctionRef<bool(const std::string&)> is_ready);

 private:
  struct Queue;
  using QueuePtr = std::shared_ptr<Queue>;

  void take_next(const QueuePtr& queue, KeyId key);

  Runtime& runtime_;
  gateway::Engine& engine_;
  std::vector<QueuePtr> resting_;
};

}  // namespace weir::office
