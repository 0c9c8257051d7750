#include "sql/protocol/fixed_zone.h"

#include <absl/time/time.h>

#include <regex>

namespace weir {

std::string fixed_zone_name(int minutes_east) {
  return absl::FixedTimeZone(minutes_east * 60).name();
}

std::optional<int> minutes_east_of(const std::string& zone) {
  static const std::regex kName(R"(Fixed/UTC([+-])([01]\d|2[0-3]):([0-5]\d):00)");
  std::smatch parts;
  if (!std::regex_match(zone, parts, kName)) return {};
  return (parts[1] == '-' ? -1 : 1) * (std::stoi(parts[2]) * 60 + std::stoi(parts[3]));
}

}  // namespace weir
