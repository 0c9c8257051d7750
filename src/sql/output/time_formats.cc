#include "sql/output/time_formats.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>

namespace weir {

// Those from `hour` on are of the clock.
enum class TimeFormat::Field : uint8_t {
  literal,
  year,
  iso_year,
  quarter,
  month,
  month_name,
  iso_week,
  week,
  week_of_month,
  day,
  day_of_year,
  weekday,
  iso_weekday,
  day_name,
  julian_day,
  hour,
  hour_of_twelve,
  meridiem,
  offset,
  offset_hours,
  offset_minutes,
  minute,
  second,
  second_of_day,
  fraction
};

namespace {

using Field = TimeFormat::Field;
using Part = TimeFormat::Part;

constexpr int64_t kSecond = 1'000'000;
constexpr int kYearMax = 9999;
constexpr int kReadYearMin = 1900;  // before that, the tables of zones differ
constexpr absl::CivilSecond kEpoch(1970);
constexpr std::array<std::string_view, 12> kMonths{"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
constexpr std::array<std::string_view, 7> kDays{"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                "Friday", "Saturday", "Sunday"};
constexpr std::array<std::string_view, 2> kMeridiems{"AM", "PM"};

struct Pattern {
  std::string_view name;
  Field field;
  int digits;
};

// Each comes before those that it begins with. It may also be written in lower case.
constexpr auto kPatterns = std::to_array<Pattern>({{"YYYY", Field::year, 4},
                                                   {"YYY", Field::year, 3},
                                                   {"YY", Field::year, 2},
                                                   {"Y,YYY", Field::literal, 0},
                                                   {"Y", Field::year, 1},
                                                   {"IYYY", Field::iso_year, 4},
                                                   {"IYY", Field::iso_year, 3},
                                                   {"IY", Field::iso_year, 2},
                                                   {"IW", Field::iso_week, 2},
                                                   {"IDDD", Field::literal, 0},
                                                   {"ID", Field::iso_weekday, 1},
                                                   {"Q", Field::quarter, 1},
                                                   {"MM", Field::month, 2},
                                                   {"MONTH", Field::month_name, 0},
                                                   {"Month", Field::month_name, 0},
                                                   {"MON", Field::month_name, 3},
                                                   {"Mon", Field::month_name, 3},
                                                   {"WW", Field::week, 2},
                                                   {"W", Field::week_of_month, 1},
                                                   {"DAY", Field::day_name, 0},
                                                   {"Day", Field::day_name, 0},
                                                   {"DY", Field::day_name, 3},
                                                   {"Dy", Field::day_name, 3},
                                                   {"DDD", Field::day_of_year, 3},
                                                   {"DD", Field::day, 2},
                                                   {"D", Field::weekday, 1},
                                                   {"J", Field::julian_day, 1},
                                                   {"HH24", Field::hour, 2},
                                                   {"HH12", Field::hour_of_twelve, 2},
                                                   {"HH", Field::hour_of_twelve, 2},
                                                   {"AM", Field::meridiem, 2},
                                                   {"PM", Field::meridiem, 2},
                                                   {"MI", Field::minute, 2},
                                                   {"SSSSS", Field::second_of_day, 1},
                                                   {"SSSS", Field::second_of_day, 1},
                                                   {"SS", Field::second, 2},
                                                   {"MS", Field::fraction, 3},
                                                   {"US", Field::fraction, 6},
                                                   {"FF1", Field::fraction, 1},
                                                   {"FF2", Field::fraction, 2},
                                                   {"FF3", Field::fraction, 3},
                                                   {"FF4", Field::fraction, 4},
                                                   {"FF5", Field::fraction, 5},
                                                   {"FF6", Field::fraction, 6},
                                                   {"OF", Field::offset, 2},
                                                   {"TZH", Field::offset_hours, 2},
                                                   {"TZM", Field::offset_minutes, 2}});

bool take(std::string_view& text, std::string_view upper) {
  const std::string_view start = text.substr(0, upper.size());
  if (start != upper && !std::ranges::equal(start, upper, {}, {}, absl::ascii_tolower))
    return false;
  text.remove_prefix(upper.size());
  return true;
}

int64_t power_of_ten(int exponent) { return exponent == 0 ? 1 : 10 * power_of_ten(exponent - 1); }

std::span<const std::string_view> names_of(Field field) {
  if (field == Field::month_name) return kMonths;
  if (field == Field::day_name) return kDays;
  return field == Field::meridiem ? kMeridiems : std::span<const std::string_view>();
}

// A name's is its index.
int64_t date_field(Field field, absl::CivilDay day) {
  constexpr int64_t kJulianEpoch = 2'440'588;
  const int weekday = static_cast<int>(absl::GetWeekday(day));  // 0 is Monday
  const absl::CivilDay thursday = day + (3 - weekday);
  switch (field) {
    case Field::year:
      return day.year();
    case Field::iso_year:
      return thursday.year();
    case Field::quarter:
      return (day.month() + 2) / 3;
    case Field::month:
      return day.month();
    case Field::month_name:
      return day.month() - 1;
    case Field::iso_week:
      return (absl::GetYearDay(thursday) + 6) / 7;
    case Field::week:
      return (absl::GetYearDay(day) + 6) / 7;
    case Field::week_of_month:
      return (day.day() + 6) / 7;
    case Field::day:
      return day.day();
    case Field::day_of_year:
      return absl::GetYearDay(day);
    case Field::weekday:
      return (weekday + 1) % 7 + 1;
    case Field::iso_weekday:
      return weekday + 1;
    case Field::day_name:
      return weekday;
    default:
      return day - absl::CivilDay(kEpoch) + kJulianEpoch;
  }
}

// The hours may be over 24.
int64_t clock_field(const Part& part, int64_t micros) {
  const int64_t seconds = micros / kSecond;
  switch (part.field) {
    case Field::hour:
      return seconds / 3600;
    case Field::hour_of_twelve:
      return (seconds / 3600 + 11) % 12 + 1;
    case Field::meridiem:
      return seconds / 3600 % 24 / 12;
    case Field::minute:
      return seconds / 60 % 60;
    case Field::second:
      return seconds % 60;
    case Field::second_of_day:
      return seconds;
    default:
      return micros % kSecond / power_of_ten(6 - part.digits);
  }
}

bool is_offset(Field field) { return field >= Field::offset && field <= Field::offset_minutes; }

void append_offset(const Part& part, int east_s, std::string& out) {
  const int minutes = std::abs(east_s) / 60;
  if (part.field == Field::offset_minutes) return void(out += fmt::format("{:02}", minutes % 60));
  const bool is_whole = part.field == Field::offset;
  out +=
      fmt::format("{}{:0{}}", east_s < 0 ? '-' : '+', minutes / 60, is_whole && !part.pads ? 1 : 2);
  if (is_whole && east_s % 3600 != 0) out += fmt::format(":{:02}", minutes % 60);
}

void append(const Part& part, int64_t value, std::string& out) {
  constexpr int kLongestName = 9;
  const std::span<const std::string_view> names = names_of(part.field);
  if (names.empty()) {
    const bool is_year = part.field == Field::year || part.field == Field::iso_year;
    if (is_year && part.digits < 4) value %= power_of_ten(part.digits);
    const fmt::format_int digits(value);
    if (part.pads || part.field == Field::fraction)
      out.append(std::max<int>(part.digits - digits.size(), 0), '0');
    out.append(digits.data(), digits.size());
    return;
  }
  std::string name(names[value].substr(0, part.digits > 0 ? part.digits : kLongestName));
  if (absl::ascii_islower(part.text[0])) absl::AsciiStrToLower(&name);
  if (absl::ascii_isupper(part.text[1])) absl::AsciiStrToUpper(&name);
  if (part.pads && part.digits == 0) name.resize(kLongestName, ' ');
  out += name;
}

// PostgreSQL is far more lenient, in ways that can give another time than was meant.
class Reader {
 public:
  explicit Reader(std::string_view text) : rest_(text) {}

  bool is_finished() const { return rest_.empty(); }
  const std::map<Field, int64_t>& fields() const { return fields_; }
  bool is_west() const { return is_west_; }

  bool read(const Part& part, bool is_before_number) {
    if (part.field == Field::literal) return read_literal(part.text);
    if (part.field == Field::offset_hours) {
      is_west_ = rest_.starts_with('-');
      if (!take(rest_, "-") && !take(rest_, "+")) return false;
    }
    const std::optional<int64_t> value =
        names_of(part.field).empty() ? read_number(part, is_before_number) : read_name(part);
    if (!value) return false;
    const bool is_month = part.field == Field::month_name;
    return fields_.emplace(is_month ? Field::month : part.field, *value + (is_month ? 1 : 0))
        .second;
  }

 private:
  bool read_literal(std::string_view literal) {
    const auto is_mark = [](char byte) { return absl::ascii_ispunct(byte) || byte == ' '; };
    for (const char wanted : literal) {
      if (rest_.empty()) return true;
      if (rest_[0] != wanted &&
          !(is_mark(wanted) && absl::ascii_ispunct(rest_[0]) && wanted != ' ' && rest_[0] != '+'))
        return false;
      rest_.remove_prefix(1);
    }
    return true;
  }

  std::optional<int64_t> read_number(const Part& part, bool is_before_number) {
    int digits = 0;
    int64_t value = 0;
    for (; digits < part.digits && !rest_.empty() && absl::ascii_isdigit(rest_[0]); ++digits) {
      value = value * 10 + (rest_[0] - '0');
      rest_.remove_prefix(1);
    }
    const bool has_more = !rest_.empty() && absl::ascii_isdigit(rest_[0]);
    if (digits == 0 || (is_before_number ? digits < part.digits || !part.pads : has_more))
      return {};
    if (part.field == Field::fraction) return value * power_of_ten(6 - digits);
    if (part.field != Field::year) return value;
    if (digits < part.digits) return {};
    return digits == 4 ? value : value + (value < 70 ? 2000 : 1900);
  }

  std::optional<int64_t> read_name(const Part& part) {
    const std::span<const std::string_view> names = names_of(part.field);
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string name(
          names[index].substr(0, part.digits > 0 ? part.digits : std::string::npos));
      if (!absl::StartsWithIgnoreCase({rest_.data(), rest_.size()}, name)) continue;
      rest_.remove_prefix(name.size());
      return index;
    }
    return {};
  }

  std::string_view rest_;
  std::map<Field, int64_t> fields_;
  bool is_west_ = false;
};

bool can_be_read(const Part& part) {
  using enum Field;
  if (part.field == year) return part.digits % 2 == 0;
  if (part.field == fraction) return part.text.size() == 2;
  return std::ranges::count(
             std::array{literal, month, month_name, day, day_name, hour, hour_of_twelve, meridiem,
                        offset_hours, offset_minutes, minute, second},
             part.field) > 0;
}

// Nothing if there is no such time.
std::optional<LocalClock> clock_of(const Reader& reader) {
  const std::map<Field, int64_t>& fields = reader.fields();
  const auto get = [&](Field field, int64_t otherwise = 0) {
    return fields.contains(field) ? fields.at(field) : otherwise;
  };
  int64_t hour = get(Field::hour);
  if (fields.contains(Field::hour_of_twelve) || fields.contains(Field::meridiem)) {
    hour = get(Field::hour_of_twelve);
    if (hour < 1 || hour > 12 || fields.contains(Field::hour)) return {};
    hour = hour % 12 + 12 * get(Field::meridiem);
  }
  const std::array<int64_t, 6> given{get(Field::year),   get(Field::month, 1),
                                     get(Field::day, 1), hour,
                                     get(Field::minute), get(Field::second)};
  const absl::CivilSecond time = std::make_from_tuple<absl::CivilSecond>(given);
  const std::array<int64_t, 6> valid{time.year(), time.month(),  time.day(),
                                     time.hour(), time.minute(), time.second()};
  if (given != valid || time.year() < kReadYearMin) return {};
  LocalClock clock{(time - kEpoch) * kSecond + get(Field::fraction)};
  if (!fields.contains(Field::offset_hours) && !fields.contains(Field::offset_minutes))
    return clock;
  if (get(Field::offset_hours, 16) > 15 || get(Field::offset_minutes) > 59) return {};
  clock.east_s =
      (get(Field::offset_hours) * 60 + get(Field::offset_minutes)) * (reader.is_west() ? -60 : 60);
  return clock;
}

}  // namespace

Result<TimeFormat> TimeFormat::parse(std::string_view format) {
  TimeFormat parsed;
  for (std::string_view rest = format; !rest.empty();) {
    const std::string_view start = rest;
    const bool pads = !take(rest, "FM");
    const std::string_view written = rest;
    const auto* pattern =
        std::ranges::find_if(kPatterns, [&](const Pattern& each) { return take(rest, each.name); });
    if (pattern != kPatterns.end() && pattern->field != Field::literal) {
      parsed.parts_.push_back({pattern->field, std::string(written.substr(0, pattern->name.size())),
                               pattern->digits, pads});
      continue;
    }
    const bool is_quoted = start[0] == '"';
    const size_t size = is_quoted ? start.find('"', 1) : 1;
    const std::string_view literal = is_quoted ? start.substr(1, size - 1) : start.substr(0, 1);
    if (size == start.npos || literal.find('\\') != start.npos ||
        (absl::ascii_isalpha(start[0]) && start[0] != 'Z')) {
      return invalid(
          "the pattern that begins '{}' in the format '{}' is not supported. Put plain text in "
          "double quotes",
          start.substr(0, 4), format);
    }
    parsed.parts_.push_back({Field::literal, std::string(literal)});
    rest.remove_prefix(size + (is_quoted ? 1 : 0));
  }
  return parsed;
}

Result<std::string> TimeFormat::write(const LocalClock& clock) const {
  constexpr int64_t kDay = 86'400 * kSecond;
  const int64_t of_day = (clock.micros % kDay + kDay) % kDay;
  const absl::CivilDay day =
      absl::CivilDay(kEpoch) + (clock.micros / kDay - (clock.micros % kDay < 0 ? 1 : 0));
  if (day.year() < 1 || day.year() > kYearMax)
    return invalid("to_char takes the years 1 to {}", kYearMax);
  std::string text;
  for (const Part& part : parts_) {
    if (part.field == Field::literal) {
      text += part.text;
    } else if (is_offset(part.field)) {
      append_offset(part, clock.east_s.value_or(0), text);
    } else {
      append(part,
             part.field < Field::hour ? date_field(part.field, day) : clock_field(part, of_day),
             text);
    }
  }
  return text;
}

Result<std::string> TimeFormat::write(int32_t months, int32_t days, int64_t micros) const {
  if (months < 0 || days < 0 || micros < 0) return invalid("to_char takes no negative interval");
  std::string text;
  for (const Part& part : parts_) {
    if (part.field == Field::literal) {
      text += part.text;
    } else if (part.field >= Field::hour && !is_offset(part.field)) {
      append(part, clock_field(part, micros), text);
    } else if (part.field == Field::year || part.field == Field::month) {
      append(part, part.field == Field::year ? months / 12 : months % 12, text);
    } else if (part.field == Field::day) {
      append(part, days, text);
    } else {
      return invalid("the pattern {} is not supported for an interval or a time of day", part.text);
    }
  }
  return text;
}

Result<LocalClock> TimeFormat::read(std::string_view text) const {
  if (const auto part = std::ranges::find_if_not(parts_, can_be_read); part != parts_.end()) {
    return invalid("the pattern {} is not supported for reading a time", part->text);
  }
  Reader reader(text);
  bool fits = true;
  for (size_t at = 0; fits && at < parts_.size() && !reader.is_finished(); ++at) {
    const Field next = at + 1 < parts_.size() ? parts_[at + 1].field : Field::literal;
    fits = reader.read(parts_[at], next != Field::literal && next != Field::offset_hours &&
                                       names_of(next).empty());
  }
  const std::optional<LocalClock> clock =
      fits && reader.is_finished() ? clock_of(reader) : std::nullopt;
  if (!clock)
    return invalid("'{}' is no time, with a year from {}, that plainly fits its format",
                   text.substr(0, 80), kReadYearMin);
  return *clock;
}

Duration TimeFormat::grain() const {
  Field finest = Field::literal;
  for (const Part& part : parts_) finest = std::max(finest, part.field);
  if (finest < Field::minute) return finest < Field::hour ? 24h : 1h;
  return finest == Field::minute    ? Duration(1min)
         : finest < Field::fraction ? Duration(1s)
                                    : Duration(1us);
}

}  // namespace weir
