// Which losses of nodes the office would survive just now: every chain could still be read, and
// commands would still work, with no help from an operator.
#pragma once

#include <string>
#include <vector>

namespace weir::office {

struct Directory;
class Roster;

struct PossibleLoss {
  std::string zone;  // empty for any nodes
  size_t nodes = 0;
  std::string harm;  // empty if the office would survive it
};

// Any one node, any two, and then each zone that has been named.
std::vector<PossibleLoss> survey_losses(const Directory& directory, const Roster& roster);

}  // namespace weir::office
