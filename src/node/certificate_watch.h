// Keeps a node's company certificate fresh, and warns before any of its certificates ends.
#pragma once

#include <mutex>

#include "base/alarm.h"
#include "node/node_config.h"

namespace weir {

// Thread-safe. `config` outlives it.
class CertificateWatch {
 public:
  explicit CertificateWatch(const NodeConfig& config) : config_(config) {}

  // Blocks on the disk.
  void read_again();
  std::vector<Alarm> alarms(int64_t wall_ns) const;

 private:
  const NodeConfig& config_;
  mutable std::mutex mutex_;
  Status read_;
  int failures_ = 0;  // in a row
};

}  // namespace weir
