// Looks at a node's disk: its room, and whether it still completes a write. On the loop.
#pragma once

#include <optional>

#include "base/environment.h"
#include "office/cluster/reserved_room.h"

namespace weir::office {

class DiskWatch {
 public:
  // It also keeps `room` filled.
  DiskWatch(Environment environment, std::string folder, ReservedRoom& room)
      : environment_(environment), folder_(std::move(folder)), room_(room) {}

  // Call it every few seconds.
  void check();

  const DiskSpace& space() const { return space_; }
  // How long the write under way has taken. One that fails has ended: that has its own alarms.
  Duration stalled_for() const;

 private:
  Environment environment_;
  std::string folder_;
  ReservedRoom& room_;
  DiskSpace space_;
  std::optional<Duration> writing_since_;
  Duration write_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
