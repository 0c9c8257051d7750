#include "load/date_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

namespace weir::load {
namespace {

constexpr std::array<std::string_view, 12> kMonths = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};
constexpr std::array<std::string_view, 7> kWeekdays = {
    "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"};

// Only abbreviations that mean one thing worldwide.
constexpr std::array<std::pair<std::string_view, int>, 7> kZoneHours = {
    {{"z", 0}, {"utc", 0}, {"gmt", 0}, {"cet", 1}, {"cest", 2}, {"eet", 2}, {"eest", 3}}};

bool begins_with(std::string_view name, std::string_view word) {
  return absl::StartsWithIgnoreCase({name.data(), name.size()}, {word.data(), word.size()});
}
bool same_word(std::string_view a, std::string_view b) {
  return a.size() == b.size() && begins_with(a, b);
}

// From 1; or 0 if the word is neither one of the names nor short for one.
template <size_t Count>
int number_of(std::string_view word, const std::array<std::string_view, Count>& names) {
  if (word.size() < 3) return 0;
  const auto name = std::ranges::find_if(names, [&](auto full) { return begins_with(full, word); });
  return name == names.end() ? 0 : static_cast<int>(name - names.begin()) + 1;
}

struct Number {
  int value = 0;
  int digits = 0;
};

class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }

  bool take(std::string_view any_of) {
    if (done() || std::ranges::find(any_of, rest_[0]) == any_of.end()) return false;
    rest_.remove_prefix(1);
    return true;
  }
  void skip(std::string_view any_of) {
    while (take(any_of)) {
    }
  }
  Number number(int digits_max) {
    Number read;
    for (; read.digits < digits_max && !done() && absl::ascii_isdigit(rest_[0]); ++read.digits) {
      read.value = read.value * 10 + (rest_[0] - '0');
      rest_.remove_prefix(1);
    }
    return read;
  }
  std::string_view peek_word() const {
    return {rest_.begin(), std::ranges::find_if_not(rest_, absl::ascii_isalpha)};
  }
  void drop_word() { rest_.remove_prefix(peek_word().size()); }
  bool take_word(std::string_view word) {
    if (!same_word(peek_word(), word)) return false;
    drop_word();
    return true;
  }

 private:
  std::string_view rest_;
};

// A month's name counts as a number of no digits.
std::optional<Number> scan_date_part(Scanner& in) {
  if (const Number number = in.number(4); number.digits > 0) return number;
  const int month = number_of(in.peek_word(), kMonths);
  in.drop_word();
  return month > 0 ? std::optional(Number{month, 0}) : std::nullopt;
}

bool scan_compact_date(Scanner& in, DateText& date) {
  Scanner ahead = in;
  const Number number = ahead.number(8);
  if (number.digits < 8 || number.value < 1900'00'00 || number.value >= 2200'00'00) return false;
  date.parts = {number.value / 100'00, number.value / 100 % 100, number.value % 100};
  date.order = DateOrder::ymd;
  in = ahead;
  return true;
}

bool scan_date(Scanner& in, DateText& date) {
  if (is_weekday(in.peek_word())) {
    in.drop_word();
    in.skip(", .");
  }
  if (scan_compact_date(in, date)) return true;
  std::array<int, 3> digits{};
  for (size_t i = 0; i < digits.size(); ++i) {
    if (i == 1 && !in.done()) date.style.mark = in.rest()[0];
    if (i > 0 && !in.take("-/., ")) return false;
    if (i > 0) in.skip(", ");
    const std::optional<Number> part = scan_date_part(in);
    if (!part) return false;
    date.parts[i] = part->value;
    digits[i] = part->digits;
    if (i < 2 && part->value < 10) date.style.is_padded.at(i) = part->digits == 2;
  }
  // No format pads the first part and not the second.
  auto& [pads_first, pads_second] = date.style.is_padded;
  if (pads_first == true) pads_second = pads_second.value_or(true);
  if (pads_second == false) pads_first = pads_first.value_or(false);
  if (digits[1] > 2 || (digits[0] == 0 && digits[1] == 0)) return false;
  if (digits[0] == 4) {
    date.order = DateOrder::ymd;
    return digits[2] == 1 || digits[2] == 2;
  }
  if (digits[0] == 0) date.order = DateOrder::mdy;
  if (digits[1] == 0) date.order = DateOrder::dmy;
  date.short_year = digits[2] == 2;
  return digits[0] <= 2 && (digits[2] == 2 || digits[2] == 4);
}

bool scan_half_day(Scanner& in, int& hour, DateStyle& style) {
  in.skip(" ");
  const bool afternoon = in.take_word("pm");
  style.has_half_day = afternoon || in.take_word("am");
  if (!*style.has_half_day) return true;
  if (hour < 1 || hour > 12) return false;
  hour = hour % 12 + (afternoon ? 12 : 0);
  return true;
}

bool scan_fraction(Scanner& in, DateText& date) {
  Number fraction = in.number(9);
  date.fraction_digits = fraction.digits;
  for (; fraction.digits < 9; ++fraction.digits) fraction.value *= 10;
  date.nanosecond = fraction.value;
  in.skip("0");
  return date.fraction_digits > 0;
}

// Meters end their day at 24:00.
bool set_clock(DateText& date, int hour, int minute, int second) {
  date.second_of_day = (hour * 60 + minute) * 60 + second;
  return hour < 24 || (date.second_of_day == 24 * 3600 && date.nanosecond == 0);
}

bool scan_clock(Scanner& in, DateText& date) {
  Number hour = in.number(2);
  const std::string_view separator = in.rest().starts_with('.') ? "." : ":";
  const bool separated = in.take(separator);
  const Number minute = in.number(2);
  if (hour.digits == 0 || minute.digits < (separated && separator == ":" ? 1 : 2)) return false;
  Number second;
  // 15:30.5 is a spreadsheet's minutes and seconds, which have lost their hour.
  if (!separated || in.take(separator)) {
    second = in.number(2);
    if (separated && second.digits == 0) return false;
  }
  if (second.digits > 0 && in.take(".,")) scan_fraction(in, date);
  if (!scan_half_day(in, hour.value, date.style) || minute.value > 59 || second.value > 59)
    return false;
  date.has_clock = true;
  date.could_be_period = second.digits == 0 && in.rest().starts_with('-');
  return set_clock(date, hour.value, minute.value, second.value);
}

bool scan_clock_and_offset(Scanner& in, DateText& date) {
  if (!scan_clock(in, date)) return false;
  in.skip(" ");
  if (in.done()) return true;
  date.offset_s = parse_offset(in.rest());
  date.names_winter_zone = is_winter_zone(in.rest());
  return date.offset_s.has_value();
}

// What a format's fields have read, beside the date.
struct Clock {
  int hour = 0;
  int minute = 0;
  int second = 0;
  std::optional<bool> is_afternoon;
};

// `is_packed` if a number follows or precedes with nothing between: 130 is then no %H%M.
bool scan_field(Scanner& in, char field, bool is_packed, DateText& date, Clock& clock) {
  const auto number = [&](int& out, int digits_min, int digits_max, int max) {
    const Number read = in.number(digits_max);
    out = read.value;
    return read.digits >= (is_packed ? digits_max : digits_min) && out <= max;
  };
  const std::string_view word = in.peek_word();
  switch (field) {
    case 'Y':
      return number(date.parts[0], 4, 4, 9999);
    case 'y':
      date.short_year = true;
      return number(date.parts[0], 2, 2, 99);
    case 'm':
      return number(date.parts[1], 1, 2, 12);
    case 'd':
      return number(date.parts[2], 1, 2, 31);
    case 'H':
      return number(clock.hour, 1, 2, 24);
    case 'I':
      return number(clock.hour, 1, 2, 12) && clock.hour > 0;
    case 'M':
      return number(clock.minute, 1, 2, 59);
    case 'S':
      return number(clock.second, 1, 2, 59);
    case 'f':
      return scan_fraction(in, date);
    case 'L': {
      int count = 0;
      const bool fits = number(count, 1, 3, 999);
      date.nanosecond = count * 1'000'000;
      return fits;
    }
    case 'b':
      in.drop_word();
      return (date.parts[1] = number_of(word, kMonths)) > 0;
    case 'a':
      in.drop_word();
      return is_weekday(word);
    case 'p':
      clock.is_afternoon = in.take_word("pm");
      return *clock.is_afternoon || in.take_word("am");
    case 'z': {
      const std::string_view text = in.rest().substr(0, in.rest().find(' '));
      in = Scanner(in.rest().substr(text.size()));
      date.names_winter_zone = is_winter_zone(text);
      return (date.offset_s = parse_offset(text)).has_value();
    }
    case '*':
      in.drop_word();
      return !word.empty() || in.number(9).digits > 0;
    default:
      return in.take("%");
  }
}

}  // namespace

bool DateStyle::merge(const DateStyle& other) {
  bool agrees = mark == other.mark;
  const auto add = [&](std::optional<bool>& own, std::optional<bool> shown) {
    if (!own) own = shown;
    agrees &= !shown || own == shown;
  };
  add(has_half_day, other.has_half_day);
  add(is_padded[0], other.is_padded[0]);
  add(is_padded[1], other.is_padded[1]);
  return agrees;
}

bool is_weekday(std::string_view word) { return number_of(word, kWeekdays) > 0; }

bool is_winter_zone(std::string_view text) {
  return same_word(text, "cet") || same_word(text, "eet");
}

std::optional<int> parse_offset(std::string_view text) {
  Scanner in(text);
  const std::string_view word = in.peek_word();
  in.drop_word();
  if (!word.empty()) {
    const auto* zone = std::ranges::find_if(
        kZoneHours, [&](const auto& known) { return same_word(known.first, word); });
    if (zone == kZoneHours.end()) return std::nullopt;
    const int hours = zone->second;
    if (in.done()) return hours * 3600;
    if (hours != 0) return std::nullopt;
  }
  const bool west = in.take("-");
  if (!west && !in.take("+")) return std::nullopt;
  const Number hours = in.number(2);
  in.take(":");
  const Number minutes = in.number(2);
  if (!in.done() || hours.digits == 0 || hours.value > 18 || minutes.digits == 1 ||
      minutes.value > 59) {
    return std::nullopt;
  }
  return (hours.value * 60 + minutes.value) * (west ? -60 : 60);
}

std::optional<DateText> parse_date_text(std::string_view text) {
  Scanner in(text);
  DateText date;
  if (!scan_date(in, date)) return std::nullopt;
  if (in.done()) return date;
  const bool is_iso = in.take("Tt");
  const bool separated = is_iso || in.take("_-, ");
  in.skip(" ");
  if (!separated && in.rest().size() != 2 && in.rest().size() != 4 && in.rest().size() != 6)
    return std::nullopt;
  const std::string whole_hour = in.rest().size() == 2 ? std::string(in.rest()) + "00" : "";
  if (!separated && !whole_hour.empty()) in = Scanner(whole_hour);
  if (!scan_clock_and_offset(in, date)) return std::nullopt;
  date.could_be_period &= !is_iso;
  return date;
}

std::optional<DateText> parse_date_text(std::string_view text, std::string_view format) {
  if (format.empty()) return parse_date_text(text);
  Scanner in(text);
  DateText date{.parts = {0, 1, 1}, .order = DateOrder::ymd};
  Clock clock;
  for (size_t at = 0; at < format.size(); ++at) {
    const char letter = format[at];
    const auto is_number_at = [&](size_t place) {
      return place < format.size() - 1 && format[place] == '%' &&
             std::string_view("YymdHIMSfL").find(format[place + 1]) != format.npos;
    };
    const bool is_packed = is_number_at(at - 2) || is_number_at(at + 2);
    if (letter == '%' ? !scan_field(in, format[++at], is_packed, date, clock)
                      : !in.take({&letter, 1}))
      return std::nullopt;
    if (letter == ' ') in.skip(" ");
  }
  if (clock.is_afternoon) clock.hour = clock.hour % 12 + (*clock.is_afternoon ? 12 : 0);
  date.has_clock = format.find("%H") != format.npos || clock.is_afternoon;
  if (!in.done() || !set_clock(date, clock.hour, clock.minute, clock.second)) return std::nullopt;
  return date;
}

Status check_time_format(std::string_view format) {
  std::string fields;
  for (size_t at = format.find('%'); at != format.npos; at = format.find('%', at + 2))
    fields += at + 1 < format.size() ? format[at + 1] : ' ';
  const auto count = [&](std::string_view any_of) {
    return std::ranges::count_if(fields,
                                 [&](char field) { return any_of.find(field) != any_of.npos; });
  };
  // Each part comes once at most, and only with the one above it.
  const std::array counts{count("Yy"), count("mb"), count("d"), count("HI"),
                          count("M"),  count("S"),  count("fL")};
  if (counts[0] == 1 && std::ranges::is_sorted(counts, std::greater()) &&
      count("I") == count("p") && std::cmp_equal(count("YymbdHIMSfLpaz*%"), fields.size()))
    return ok();
  return invalid(
      "time_format '{}' must have the year (%Y or %y), and may go on with the month (%m or %b), "
      "%d, "
      "the hour (%H, or %I and %p), %M, %S and the fraction (%f or %L), each once. Its other "
      "fields are %a, %z, %* and %%",
      format);
}

bool is_clock_text(std::string_view text) {
  Scanner in(text);
  DateText date;
  return text.substr(0, 3).find(':') != std::string_view::npos && scan_clock_and_offset(in, date);
}

std::optional<absl::CivilDay> day_of(const DateText& date, DateOrder order) {
  auto [year, month, day] = date.parts;
  if (order != DateOrder::ymd || date.order != DateOrder::dmy || !date.short_year)
    order = date.order.value_or(order);
  if (order != DateOrder::ymd) std::swap(year, day);
  if (order == DateOrder::mdy) std::swap(month, day);
  if (date.short_year) year += year < 69 ? 2000 : 1900;  // as POSIX has it
  const absl::CivilDay civil(year, month, day);
  if (civil.month() != month || civil.day() != day) return std::nullopt;
  return civil;
}

}  // namespace weir::load
