// Raises alarms from the state that each `weir collect` writes as samples every 10 s. The leader
// does so, and the office then hears them with the plant's other alarms. On the loop.
#pragma once

#include "plant/replica/replica.h"

namespace weir {

// The register with the collectors that are expected, so that a restart forgets none.
inline constexpr const char* kCollectorsRegister = "collectors";

class CollectorWatch {
 public:
  CollectorWatch(const Runtime& runtime, Replica& replica) : runtime_(runtime), replica_(replica) {}

  void note_tick(const ClosedTick& tick);
  // Takes each value of that register.
  void hear(const std::string& value);
  // Call it twice a second.
  void tick();
  std::vector<Alarm> alarms() const;

 private:
  // By name: the log time at which each was found silent, if it is.
  using Expected = std::map<std::string, std::optional<Duration>>;

  // A collector's `dropped`, or a device's `up`.
  struct Gauge {
    std::string collector;
    std::string device;
    int64_t time_ns = INT64_MIN;
    uint64_t value = 0;
    std::optional<Duration> heard_at;
  };

  void find_gauges();
  bool is_fresh(const Gauge& gauge) const;
  Expected expected_now() const;

  const Runtime& runtime_;
  Replica& replica_;
  SeriesId searched_ = 0;
  std::map<SeriesId, Gauge> gauges_;
  std::vector<bool> is_gauge_;  // by series, up to the last that is one
  std::optional<Duration> watching_since_;
  Expected expected_;
  bool is_noting_ = false;
};

}  // namespace weir
