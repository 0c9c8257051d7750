#include "load/stated_zones.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <regex>

#include "load/cell.h"
#include "load/date_text.h"

namespace weir::load {
namespace {

using Name = StatedZones::Name;

constexpr size_t kTextBytesMax = 200;  // since matching recurses

// Such as Europe/Stockholm.
std::optional<absl::TimeZone> zone_of_place(std::string_view text) {
  constexpr auto kAreas =
      std::to_array<std::string_view>({"Africa/", "America/", "Asia/", "Atlantic/", "Australia/",
                                       "Etc/", "Europe/", "Indian/", "Pacific/", "US/"});
  absl::TimeZone zone;
  if (std::ranges::none_of(kAreas, [&](auto area) { return text.starts_with(area); }) ||
      text.find('.') != text.npos || !absl::LoadTimeZone(std::string(text), &zone)) {
    return std::nullopt;
  }
  return zone;
}

// In capitals. One with several meanings has an entry for each.
constexpr auto kAbbreviatedMinutes = std::to_array<std::pair<std::string_view, int>>(
    {{"WET", 0},    {"WEST", 60},  {"BST", 60},   {"IST", 60},   {"IST", 120},  {"IST", 330},
     {"MEZ", 60},   {"MESZ", 120}, {"MSK", 180},  {"SAST", 120}, {"SGT", 480},  {"HKT", 480},
     {"CST", 480},  {"JST", 540},  {"KST", 540},  {"AWST", 480}, {"ACST", 570}, {"ACDT", 630},
     {"AEST", 600}, {"AEDT", 660}, {"NZST", 720}, {"NZDT", 780}, {"EST", -300}, {"EDT", -240},
     {"CST", -360}, {"CDT", -300}, {"MST", -420}, {"MDT", -360}, {"PST", -480}, {"PDT", -420}});

std::vector<Name> abbreviations_in(const std::string& text) {
  std::vector<Name> names;
  for (const auto& [name, minutes] : kAbbreviatedMinutes) {
    const size_t at = text.find(name);
    if (at != text.npos && (at == 0 || !absl::ascii_isupper(text[at - 1])) &&
        !absl::ascii_isalpha(text[at + name.size()]))
      names.push_back({std::string(name), {}, minutes * 60});
  }
  return names;
}

// Without the empty cells that a spreadsheet adds.
std::string text_of(const SampleRow& title) {
  std::string text;
  for (const std::string& cell : title.cells) {
    if (!cell.empty()) text.append(text.empty() ? "" : ",").append(cell);
  }
  return text;
}

// What follows `Time zone:`. Not so `Site time zone:`, which may stand above times in UTC.
std::string zone_given_by(const std::string& title) {
  static const std::regex kGivesZone(
      R"((^|[,;|(])\W*(time[ _]?zone|tz|tidszon|zeitzone|(?:utc|gmt)[ _]?offset|)"
      R"((?:all )?time(?:stamp)?s (?:are )?(?:given |shown )?in|all times(?: are)?)(?:[^\w+-]|-(?! ?\d))+([^,;|]+))",
      std::regex::icase);
  std::smatch found;
  return title.size() <= kTextBytesMax && std::regex_search(title, found, kGivesZone) ? found.str(3)
                                                                                      : "";
}

// A place is exact, so in `Europe/Helsinki (UTC+02:00)` only that counts.
std::vector<Name> names_in(const std::string& text) {
  static const std::regex kName(
      R"((?:^|[^a-z])(?:([ce]es?t)(?![a-z])|((?:utc|gmt) ?\(?[+-] ?\d\d?(?::?\d\d)?)(?![.,:h]?\d)|)"
      R"(([a-z]+/[\w/+-]+))|(?:^|[(\[])([+-]\d\d(?::\d\d|00|30)(?!\d)))",
      std::regex::icase);
  static const std::regex kUtc(R"((utc|(^|[^a-z])gmt)(time|date|(?![a-z]))(?! ?\(?(\+|-|−) ?\d))",
                               std::regex::icase);
  std::vector<Name> places;
  std::vector<Name> short_names;
  std::vector<Name> offsets;
  if (text.size() > kTextBytesMax) return {};
  for (std::sregex_iterator at(text.begin(), text.end(), kName), end; at != end; ++at) {
    if (const auto place = zone_of_place(at->str(3))) places.push_back({at->str(3), place, {}});
    const std::string name =
        absl::StrReplaceAll(at->str(1) + at->str(2) + at->str(4), {{" ", ""}, {"(", ""}});
    const std::optional<int> offset_s = parse_offset(name);
    if (!offset_s) continue;
    const char* place = absl::ascii_tolower(name[0]) == 'c' ? "Europe/Brussels" : "Europe/Athens";
    if ((*at)[1].matched) {
      short_names.push_back({name, zone_of_place(place), offset_s});
    } else {
      offsets.push_back({name, {}, offset_s});
    }
  }
  if (!places.empty()) return places;
  if (!short_names.empty()) return short_names;
  if (!offsets.empty()) return offsets;
  if (std::regex_search(text, kUtc)) return {{"UTC", {}, 0}};
  return abbreviations_in(text);
}

// A heading may also say `(Z)`.
std::vector<Name> names_in_heading(const std::string& text) {
  static const std::regex kZulu(R"([(\[] ?(z|zulu) ?[)\]])", std::regex::icase);
  std::vector<Name> names = names_in(text);
  if (names.empty() && text.size() <= kTextBytesMax && std::regex_search(text, kZulu)) {
    return {{"UTC", {}, 0}};
  }
  return names;
}

// Or it says that its clock ignores summer time.
std::vector<Name> standard_time_in(const std::string& text) {
  static const std::regex kStandard("(standard|winter|vinter|normal)[ _-]?(time|tid|zeit)(?![a-z])",
                                    std::regex::icase);
  // As in `sommartid/vintertid`, and not as in `no daylight saving`.
  static const std::regex kOrSummer(
      "(s[ou]mm[ae]r|daylight)[a-z -]*/ ?(standard|winter|vinter|normal)|/ "
      "?(s[ou]mm[ae]r|daylight)",
      std::regex::icase);
  std::smatch found;
  if (text.size() > kTextBytesMax || std::regex_search(text, kOrSummer) ||
      !std::regex_search(text, found, kStandard)) {
    return {};
  }
  return {{.text = found.str(), .is_standard_time = true}};
}

// CET fits a clock that follows summer time, and one that keeps its offset all year.
bool fits(const Name& name, absl::Time time, const absl::TimeZone& zone) {
  const int offset_s = zone.At(time).offset;
  const auto all_year = [&](auto holds) {
    return std::ranges::all_of(std::array{0, 91, 182, 273}, [&](int days) {
      return holds(zone.At(time + absl::Hours(24 * days)).offset);
    });
  };
  if (name.is_standard_time) return all_year([&](int other_s) { return other_s >= offset_s; });
  if (!name.place) return offset_s == name.offset_s || name.text == zone.At(time).zone_abbr;
  return offset_s == name.place->At(time).offset ||
         all_year([&](int other_s) { return other_s == name.offset_s; });
}

bool has_any(const std::string& name, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](auto word) { return name.find(word) != name.npos; });
}

// The offsets that a number could give: in hours, minutes or seconds, and without its sign, since
// some programs count minutes and seconds westwards.
std::array<double, 3> offsets_s_of(std::string_view cell) {
  double number = 0;
  if (!absl::SimpleAtod(std::string(cell), &number)) number = NAN;
  return {std::abs(number) * 3600, std::abs(number) * 60, std::abs(number)};
}

// Not so a reading, such as 21.5 under `Runtime Zone 1`, nor a zone's number in some list.
bool is_offset_number(const std::string& name, std::string_view cell) {
  static const std::regex kName(
      "(timezone|tidszon|zeitzone|(utc|gmt|tz|timezone)offset)(h|hours|min|minutes|s|seconds)?");
  const auto is_offset = [](double offset_s) {
    return offset_s <= 14 * 3600 && std::fmod(offset_s, 15 * 60) == 0;
  };
  return name.size() <= kTextBytesMax && std::regex_match(name, kName) &&
         (parse_offset(cell) || std::ranges::any_of(offsets_s_of(cell), is_offset));
}

// `UTC` is a zone under any name. `Z` and `-00:15` need one that hints at that, and `2` a clear
// one.
bool is_zone(const std::string& name, std::string_view cell) {
  if (zone_of_place(cell)) return true;
  if (has_any(name, {"zon", "tz"}) && !abbreviations_in(std::string(cell)).empty()) return true;
  if (read_cell(cell).kind == CellKind::number) return is_offset_number(name, cell);
  return parse_offset(cell) && ((cell.size() > 2 && absl::ascii_isalpha(cell[0])) ||
                                has_any(name, {"zon", "offset", "tz", "utc", "gmt"}));
}

bool allows(std::string_view cell, absl::Time time, const absl::TimeZone& given) {
  const int offset_s = given.At(time).offset;
  if (const std::optional<int> named_s = parse_offset(cell)) {
    if (*named_s == offset_s) return true;
    if (read_cell(cell).kind != CellKind::number) {
      return is_winter_zone(cell) && *named_s + 3600 == offset_s;
    }
  }
  if (const std::array offsets_s = offsets_s_of(cell); std::isfinite(offsets_s[0])) {
    const bool has_its_sign = cell.starts_with('-') == (offset_s < 0);
    return std::ranges::count(offsets_s | std::views::drop(has_its_sign ? 0 : 1),
                              std::abs(offset_s)) > 0;
  }
  if (const auto zone = zone_of_place(cell)) return zone->At(time).offset == offset_s;
  return cell.empty() || read_cell(cell).kind == CellKind::missing ||
         cell == given.At(time).zone_abbr ||
         std::ranges::any_of(names_in(std::string(cell)),
                             [&](const Name& name) { return fits(name, time, given); });
}

}  // namespace

std::vector<size_t> find_zone_columns(const TableHead& head) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    const std::string name = plain_name(head.header.cell(column));
    const size_t zones = std::ranges::count_if(
        head.data, [&](const SampleRow& row) { return is_zone(name, row.cell(column)); });
    const bool is_named = name == "timezone" || name == "tidszon" || name == "zeitzone";
    const auto has_number = [&](const SampleRow& row) {
      return read_cell(row.cell(column)).kind == CellKind::number;
    };
    if ((2 * zones > head.data.size() ||
         (is_named && std::ranges::none_of(head.data, has_number))) &&
        head.is_open(column)) {
      columns.push_back(column);
    }
  }
  return columns;
}

StatedZones::StatedZones(const Table& table, const Options& options)
    : table_(table), options_(options) {
  const auto add = [&](std::vector<Name> names) {
    if (!names.empty()) statements_.push_back(std::move(names));
  };
  const auto add_heading = [&](const std::string& text) {
    add(names_in_heading(text));
    add(standard_time_in(text));
  };
  for (const size_t column : {table.time_column, table.clock_column.value_or(table.time_column)}) {
    add_heading(table.columns[column].name);
    for (const SampleRow& row : table.units) add_heading(std::string(row.cell(column)));
  }
  is_title_ = statements_.empty();
  for (const SampleRow& title : table.titles) {
    std::string zone = zone_given_by(text_of(title));
    if (!is_title_ || zone.empty()) continue;
    if (const std::string plain = plain_name(zone);
        plain == "z" || zone == "0" || plain == "coordinateduniversaltime")
      zone = "UTC";
    if (names_in(zone).empty()) {
      // "Times in" may be followed by a format.
      if (has_any(plain_name(zone), {"local", "lokal", "format", "iso8601", "seconds"})) continue;
      statements_.push_back({{zone}});
    }
    add(names_in(zone));
    // As in Windows' `GMT Standard Time`, that may be British local time.
    if (zone.starts_with("GMT") && statements_.back()[0].offset_s == 0)
      statements_.back().push_back({"GMT", zone_of_place("Europe/London"), 0});
  }
}

void StatedZones::check(const Row& row, int64_t time_ns, const absl::TimeZone& zone,
                        Doubts& doubts) const {
  const absl::Time time = absl::FromUnixNanos(time_ns);
  const auto doubt = [&](std::string_view who, std::string_view says) {
    doubts.raise(Doubt::stated_zone,
                 "line {}: {} says {}, but --zone says {}. Load this file with the zone of its "
                 "times. If that is the one given, say stated_zones = \"ignore\" in a layout.",
                 row.line, who, says, options_.zone);
  };
  for (const std::vector<Name>& names : statements_) {
    if (std::ranges::any_of(names, [&](const Name& name) { return fits(name, time, zone); }))
      continue;
    return doubt(is_title_ ? "a title" : "the time's heading", names[0].text);
  }
  for (const size_t column : table_.zone_columns) {
    if (allows(row.cell(column), time, zone)) continue;
    return doubt("column " + shown(table_.columns[column].name), shown(row.cell(column)));
  }
}

}  // namespace weir::load
