// Judges a UDP listener's counts: are so many files broken that a person must act, and how?
#pragma once

#include <deque>
#include <optional>

#include "base/alarm.h"
#include "link/udp/file_gatherer.h"

namespace weir {

class DatagramLossWatch {
 public:
  // Call it at least once a second. `overflows` is as in DatagramReceiver.
  void observe(const DatagramStats& stats, uint64_t overflows, Duration now);
  // Goes by the last half minute.
  std::optional<Alarm> alarm(const std::string& address) const;

 private:
  struct Sample {
    DatagramStats stats;
    uint64_t overflows = 0;
    Duration at{};
  };

  std::deque<Sample> samples_;  // oldest first
};

}  // namespace weir
