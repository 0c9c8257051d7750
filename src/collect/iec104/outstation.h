// Turns one device's data units into lines. It outlives the connections, and does no I/O.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <set>

#include "collect/iec104/data_unit.h"
#include "collect/losses.h"
#include "collect/points/point_list.h"

namespace weir::iec104 {

struct Clock {
  absl::TimeZone zone;
  bool sets_summer_bit = true;
};

class Outstation {
 public:
  // So that a device that makes up addresses cannot fill the memory, or the plant's series.
  static constexpr size_t kUnlistedMax = 65'536;

  Outstation(std::string device, uint16_t station, Clock clock)
      : device_(std::move(device)), station_(station), clock_(clock), stations_{station} {}

  // Its address is that of an object, or STATION/OBJECT.
  Status add_point(const PointRow& row);
  const std::set<uint16_t>& stations() const { return stations_; }
  bool has_counters() const { return has_counters_; }

  // An event that repeats one that was saved on the connection before gives no line.
  DataUnit write(std::string_view bytes, int64_t now_ns, std::string& lines, Losses& losses);
  // Says whether the units since the last call are safe. If not, the device will send them again.
  void settle(bool are_saved);
  // For the end of a connection.
  void end_values(int64_t now_ns, std::string& lines);

 private:
  struct Tracked {
    PointWriter point;
    size_t line = 0;  // in the point list
    // Its last events' times. Those of one millisecond have successive nanoseconds.
    std::vector<int64_t> event_times_ns;
  };

  struct Event {
    Tracked* of = nullptr;
    int64_t tag_ns = 0;
    PointValue value;
    std::string_view quality;

    bool operator==(const Event&) const = default;
  };

  static uint64_t id_of(uint16_t station, uint32_t address) {
    return uint64_t{station} << 32 | address;
  }
  Tracked* find(uint16_t station, uint32_t address);
  static int64_t event_time(Tracked& tracked, int64_t tag_ns);
  std::optional<int64_t> time_for(Tracked& tracked, const Object& object, bool is_event,
                                  int64_t now_ns);

  const std::string device_;
  const uint16_t station_;
  const Clock clock_;
  std::set<uint16_t> stations_;
  bool has_counters_ = false;
  absl::node_hash_map<uint64_t, Tracked> points_;
  size_t unlisted_ = 0;
  std::vector<std::pair<Event, int64_t>> unsettled_;  // with the time that each has got
  // The device may not have heard that the last of these were saved.
  std::deque<Event> saved_;
  std::deque<Event> may_be_repeated_;
};

}  // namespace weir::iec104
