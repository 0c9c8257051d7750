// Dates and clock times as exports spell them, taken apart but not yet placed on the time line.
#pragma once

#include <absl/time/civil_time.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/status.h"

namespace weir::load {

enum class DateOrder : uint8_t { dmy, mdy, ymd };

// How a date is written, as far as it shows that.
struct DateStyle {
  char mark = ' ';                               // after its first part
  std::array<std::optional<bool>, 2> is_padded;  // each of its first two parts, with a zero
  std::optional<bool> has_half_day;              // AM or PM

  auto operator<=>(const DateStyle&) const = default;
  // Adds what the other shows. False if no program, with one setting, could have written both.
  bool merge(const DateStyle& other);
};

struct DateText {
  std::array<int, 3> parts{};      // of the date, as written
  std::optional<DateOrder> order;  // if the spelling itself settles it
  DateStyle style;
  bool short_year = false;
  bool has_clock = false;
  int second_of_day = 0;
  int nanosecond = 0;
  int fraction_digits = 0;
  std::optional<int> offset_s;     // east of UTC
  bool could_be_period = false;    // 08:00-09:00, with neither seconds nor a T
  bool names_winter_zone = false;  // CET or EET, which some programs write all year
};

// 2024-03-01T12:00:00.5+01:00, 01.03.2024 12:00, 3/1/24 12:00 PM, 01-Mar-2024, March 1, 2024,
// 20240301T120000Z and their kin. It does not check that the day exists.
std::optional<DateText> parse_date_text(std::string_view text);

// By a format such as `%d.%m.%Y %H:%M`, which has passed the check (docs/use/loading.md). With no
// format, as above.
std::optional<DateText> parse_date_text(std::string_view text, std::string_view format);
Status check_time_format(std::string_view format);

// Whether the text is a clock time alone, such as 12:00:05.
bool is_clock_text(std::string_view text);

bool is_weekday(std::string_view word);

// CET and EET name both an offset and a zone that has summer time.
bool is_winter_zone(std::string_view text);

// Z, UTC, +01:00, -0530, UTC+1, CET: seconds east of UTC.
std::optional<int> parse_offset(std::string_view text);

// Nothing if there is no such day. `order` applies unless the spelling has settled it. The year
// of 14-Mar-24 is last unless `order` has it first.
std::optional<absl::CivilDay> day_of(const DateText& date, DateOrder order);

}  // namespace weir::load
