#include "office/cluster/weights.h"

#include <algorithm>

namespace weir::office {
namespace {

// A smaller chain costs about as much, in files, messages and memory.
constexpr double kBytesMin = 1e9;
constexpr double kRowsPerSecondMin = 15'000;

}  // namespace

uint64_t bytes_of(const std::string& source, const Placement& placement, const Roster& roster) {
  uint64_t bytes = 0;
  for (const NodeName& node : placement.replicas) {
    const ReplicaReport* replica = roster.replica_on(node, source);
    if (replica != nullptr) bytes = std::max(bytes, replica->stored_bytes);
  }
  return bytes;
}

Weights weigh_chains(const Directory& directory, const Roster& roster) {
  Weights weights;
  Weight total{0, 0};
  double with_rate = 0;
  for (const auto& [name, source] : directory.sources) {
    Weight weight{std::max<double>(kBytesMin, bytes_of(name, source.placement, roster)), 0};
    for (const NodeName& node : source.placement.replicas) {
      const ReplicaReport* replica = roster.replica_on(node, name);
      if (replica == nullptr || !replica->rows_per_second) continue;
      weight.work = std::max({weight.work, *replica->rows_per_second, kRowsPerSecondMin});
    }
    total = {total.disk + weight.disk, total.work + weight.work};
    with_rate += weight.work > 0 ? 1 : 0;
    weights.emplace_hint(weights.end(), name, weight);
  }
  for (auto& [name, weight] : weights) {
    weight.disk = weight.disk * static_cast<double>(weights.size()) / total.disk;
    weight.work = weight.work > 0 ? weight.work * with_rate / total.work : 1;
  }
  return weights;
}

}  // namespace weir::office
