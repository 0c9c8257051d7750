// Times and lengths of time as people type them.
#pragma once

#include <string>

#include "base/status.h"

namespace weir {

struct TimeText {
  std::string to_the_second;  // as DuckDB reads it, with the zone if one was given
  int64_t nanos = 0;
  bool has_zone = false;  // or an offset
};

// Takes ISO 8601's year-month-day forms, with or without seconds, and an offset or a zone's name.
// Refuses what could mean two times: 01/10/24, or an abbreviation such as BST.
Result<TimeText> read_time_text(const std::string& text);

// Whether this is a time that a date would not hold.
bool is_past_midnight(const std::string& text);

// Each refuses a text that DuckDB would silently misread. It takes BST for Bangladesh, 01/10/24 for
// the year 1, `1M` for a minute, and '1 day 12' for a day.
Status check_zone_name(const std::string& name);
Status check_time_literal(const std::string& text);
Status check_length_text(const std::string& text);

}  // namespace weir
