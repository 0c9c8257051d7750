// Time zones that are only an offset from UTC, such as a JVM's GMT+05:45.
#pragma once

#include <optional>
#include <string>

namespace weir {

// Such as "Fixed/UTC+05:45:00", which Abseil knows too. Zero is "UTC".
std::string fixed_zone_name(int minutes_east);
// Of a zone with such a name.
std::optional<int> minutes_east_of(const std::string& zone);

}  // namespace weir
