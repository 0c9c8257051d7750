// The data units (ASDUs) of IEC 60870-5-104 that a station which only reads takes and sends.
#pragma once

#include <absl/time/time.h>

#include <vector>

#include "collect/points/point_writer.h"

namespace weir::iec104 {

inline constexpr uint8_t kEndOfInitialization = 70;
inline constexpr uint8_t kInterrogation = 100;
inline constexpr uint8_t kCounterInterrogation = 101;
inline constexpr uint32_t kObjectAddressMax = (1 << 24) - 1;

// A CP56Time2a, as the device's clock showed it.
struct TimeTag {
  absl::CivilSecond second;
  int millisecond = 0;
  bool is_summer = false;
};

struct Object {
  uint32_t address = 0;
  PointValue value;
  std::string_view quality;    // a literal
  std::optional<TimeTag> tag;  // unless it has none, or one that is invalid or lacks the date
  bool has_useless_tag = false;
  bool is_counter = false;
};

struct DataUnit {
  uint8_t type = 0;
  uint16_t station = 0;     // the common address
  bool is_refusal = false;  // of what was asked
  bool has_events = false;  // and not present values, as in an answer or a cycle
  std::vector<Object> objects;
  // Those of a type of process information that is not known, or of a unit with a wrong length.
  size_t unread_objects = 0;
};

DataUnit read_unit(std::string_view bytes);

// `type` is one of the two interrogations, which are the only units that Weir can make. That of
// counters neither freezes nor resets them.
std::string interrogation(uint8_t type, uint16_t station);

// By the standard, a tag says whether it is an hour ahead of the zone's standard time. For a device
// that never says so, give `heard_ns` to go by the zone's rules, and the nearer of two times.
int64_t time_of(const TimeTag& tag, absl::TimeZone zone, std::optional<int64_t> heard_ns);

}  // namespace weir::iec104
