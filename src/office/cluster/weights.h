// How much each chain asks of a node that holds it, as far as the replicas' reports show.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Both are relative to the office's average chain. A chain of which nothing is known is average.
struct Weight {
  double disk = 1;
  double work = 1;  // for processors and network
};
using Weights = std::map<std::string, Weight>;  // by source

Weights weigh_chains(const Directory& directory, const Roster& roster);

// What a new replica would have to copy.
uint64_t bytes_of(const std::string& source, const Placement& placement, const Roster& roster);

}  // namespace weir::office
