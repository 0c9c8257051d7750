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
  std::string harm;           // empty if the office would survive it
  bool is_of_a_disk = false;  // the node comes back empty, and the harm is data that only it had
  bool is_in_a_power_cut = false;  // of the whole office, from which those nodes do not return
};

// Any one node, any two, each zone that has been named, a power cut, and then any one disk.
std::vector<PossibleLoss> survey_losses(const Directory& directory, const Roster& roster);

}  // namespace weir::office
