// Notices that a diode has left this node for another, though this one is well. The link is
// one-way, so a broken way from the diode shows in nothing else.
#pragma once

#include "gateway/engine.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

class DiodeTurns {
 public:
  DiodeTurns(NodeName self, const Roster& roster) : self_(std::move(self)), roster_(roster) {}

  // `engine` is the node's own gateway.
  void tick(const gateway::Engine& engine, const Directory& directory);
  std::optional<Alarm> alarm() const;

 private:
  bool lands_elsewhere(const std::string& source, const Directory& directory) const;

  NodeName self_;
  const Roster& roster_;
  std::map<std::string, int> ticks_elsewhere_;  // in a row, by source
};

}  // namespace weir::office
