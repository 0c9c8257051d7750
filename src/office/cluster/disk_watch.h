// Looks at a node's disk: its room, and whether it still completes a write. On the loop.
#pragma once

#include <optional>

#include "base/environment.h"

namespace weir::office {

class DiskWatch {
 public:
  DiskWatch(Environment environment, std::string folder)
      : environment_(environment), folder_(std::move(folder)) {}

  // Call it every few seconds.
  void check();

  const DiskSpace& space() const { return space_; }
  // How long the write under way has taken. One that fails has ended: that has its own alarms.
  Duration stalled_for() const;

 private:
  Environment environment_;
  std::string folder_;
  DiskSpace space_;
  std::optional<Duration> writing_since_;
  Duration write_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
