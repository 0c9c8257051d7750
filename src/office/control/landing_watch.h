// Learns which node each chain's diode delivers to. Each node keeps one, for when it is clerk.
//
// A chain follows its files to another node only after they have come there for longer than a
// failover is likely to last, and the larger the chain, the longer that is.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

class LandingWatch {
 public:
  // Call it with each report's tick.
  void observe(const Directory& directory, const Roster& roster);
  // Notes each node that has had a chain's files for long enough.
  std::optional<Patch> news(const Directory& directory, const Roster& roster) const;

  // How long that is for a chain of this size, if its files came elsewhere before.
  static Duration patience_for(uint64_t stored_bytes);

 private:
  struct Run {
    NodeName node;
    Duration length{};  // in which files came there and nowhere else
  };

  std::map<std::string, Run> runs_;  // by source
};

}  // namespace weir::office
