// Says how long the data disk will last at the rate that the chains grow.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/alarm.h"
#include "base/file_system.h"
#include "base/time.h"

namespace weir {

class DiskWatch {
 public:
  void observe(DiskSpace space, uint64_t stored_bytes, Duration now);

  const DiskSpace& space() const { return space_; }
  // Empty until there is a quarter of an hour to judge by, or if the chains do not grow.
  std::optional<double> days_left() const;
  std::vector<Alarm> alarms() const;

 private:
  struct Sample {
    Duration time{};
    uint64_t stored_bytes = 0;
  };

  DiskSpace space_;
  std::deque<Sample> samples_;
};

}  // namespace weir
