#include "sql/tables/time_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <regex>

namespace weir {
namespace {

constexpr size_t kTextMax = 100;  // std::regex recurses for each character

}  // namespace

// These are the short names of the IANA database. The others are abbreviations, most of which stand
// for several zones, or for half a year.
Status check_zone_name(const std::string& name) {
  // DuckDB drops every zero from such an offset, and so takes UTC+10 for UTC+1.
  const std::string_view offset = std::string_view(name).substr(name.starts_with("UTC") ? 3 : 0);
  if (offset.starts_with('+') || offset.starts_with('-')) {
    return invalid("a time zone is a name such as Europe/Stockholm, not an offset");
  }
  constexpr std::array kShortNames{"CET",  "CUBA", "EET",  "EIRE", "EST", "GB", "GMT",
                                   "GMT0", "HST",  "IRAN", "MET",  "MST", "NZ", "PRC",
                                   "ROC",  "ROK",  "UCT",  "UTC",  "WET", "Z",  "ZULU"};
  if (name.size() > 4 || std::ranges::count(kShortNames, absl::AsciiStrToUpper(name)) > 0) {
    return ok();
  }
  return invalid(
      "'{}' is no clear time zone: use the 24-hour clock, and an offset such as +02:00 or a name "
      "such as Europe/Stockholm",
      name);
}

Result<TimeText> read_time_text(const std::string& text) {
  enum Part : uint8_t { year = 1, month, day, minute, second, fraction, offset, zone };
  static const std::regex kTime(R"((\d{4})[-/.](\d\d?)[-/.](\d\d?))"
                                R"((?:(?:T|\s+)(\d\d?:\d\d)(?:(:\d\d)(?:[.,](\d{1,9}))?)?)?)"
                                R"((?:\s*(Z|[+-]\d\d(?::?\d\d(?::\d\d)?)?)|\s+([A-Z][\w/+-]*))?)",
                                std::regex::icase);
  std::smatch parts;
  if (text.size() > kTextMax || !std::regex_match(text, parts, kTime)) {
    return invalid(
        "'{}' is not a time such as '2024-10-01', '2024-10-01 12:00:00.5+02:00' or "
        "'2024-10-01 12:00 Europe/Stockholm'",
        text.substr(0, kTextMax));
  }
  if (parts[zone].matched) WEIR_TRY(check_zone_name(parts[zone]));
  const auto part_or = [&](Part part, const char* otherwise) {
    return parts[part].matched ? parts.str(part) : otherwise;
  };
  std::string nanos = parts.str(fraction);
  nanos.resize(9, '0');
  return TimeText{fmt::format("{}-{}-{} {}{}{}{}{}", parts.str(year), parts.str(month),
                              parts.str(day), part_or(minute, "00:00"), part_or(second, ":00"),
                              absl::AsciiStrToUpper(parts.str(offset)),
                              parts[zone].matched ? " " : "", parts.str(zone)),
                  std::stoll(nanos), parts[offset].matched || parts[zone].matched};
}

bool is_past_midnight(const std::string& text) {
  const Result<TimeText> time = read_time_text(text);
  if (!time.ok()) return false;
  const std::string clock = time->to_the_second.substr(time->to_the_second.find(' '));
  return time->nanos > 0 || !(clock.starts_with(" 00:00:00") || clock.starts_with(" 0:00:00"));
}

Status check_time_literal(const std::string& text) {
  const absl::string_view time = absl::StripAsciiWhitespace(text);
  const size_t digits = time.find_first_not_of("0123456789");
  if (digits == 1 || digits == 2) {
    return invalid("write '{}' with the year first and in full, as in '2024-10-01'", text);
  }
  const std::string last_word(time.substr(time.rfind(' ') + 1));
  const bool names_zone = digits > 0 && (std::ranges::all_of(last_word, absl::ascii_isalpha) ||
                                         last_word.starts_with("UTC"));
  return names_zone && !time.empty() ? check_zone_name(last_word) : ok();
}

Status check_length_text(const std::string& text) {
  static const std::regex kCapitalM(R"(\d\s*M\b)");
  static const std::regex kBareNumber(R"((^|[A-Za-z\s])[\d.]+\s*$)");
  if (text.size() > kTextMax) return invalid("a length of time is at most {} bytes", kTextMax);
  if (std::regex_search(text, kCapitalM)) {
    return invalid("in '{}', M could be minutes or months: write the word", text);
  }
  if (std::regex_search(text, kBareNumber)) {
    return invalid("'{}' ends without a unit, such as seconds, minutes, hours or days", text);
  }
  return ok();
}

}  // namespace weir
