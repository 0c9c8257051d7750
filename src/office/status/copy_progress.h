// How far a new or emptied replica has come with copying its chain.
#pragma once

#include "office/cluster/weights.h"

namespace weir::office {

struct CopyProgress {
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
  std::optional<Duration> left;
};

// Empty unless the replica is joining or gated, and has less than another.
inline std::optional<CopyProgress> copy_progress(const ReplicaReport& replica,
                                                 const std::string& source,
                                                 const Placement& placement, const Roster& roster) {
  if (replica.state != ReplicaState::joining && replica.state != ReplicaState::gated) return {};
  CopyProgress progress{replica.stored_bytes, bytes_of(source, placement, roster)};
  if (progress.copied_bytes >= progress.total_bytes) return {};
  const auto missing_bytes = static_cast<double>(progress.total_bytes - progress.copied_bytes);
  constexpr double kSecondsMax = 1e9;
  if (missing_bytes < kSecondsMax * replica.copied_bytes_per_second) {
    progress.left = from_seconds(missing_bytes / replica.copied_bytes_per_second);
  }
  return progress;
}

}  // namespace weir::office
