#include "load/zone_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "load/cell.h"
#include "load/date_text.h"

namespace weir::load {
namespace {

constexpr size_t kTextBytesMax = 200;  // of a title or a name, since matching recurses

bool has_any(const std::string& name, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](auto word) { return name.find(word) != name.npos; });
}

// Such as Europe/Stockholm.
std::optional<absl::TimeZone> zone_of_place(std::string_view cell) {
  constexpr auto kAreas =
      std::to_array<std::string_view>({"Africa/", "America/", "Asia/", "Atlantic/", "Australia/",
                                       "Etc/", "Europe/", "Indian/", "Pacific/", "US/"});
  absl::TimeZone zone;
  if (std::ranges::none_of(kAreas, [&](auto area) { return cell.starts_with(area); }) ||
      cell.find('.') != cell.npos || !absl::LoadTimeZone(std::string(cell), &zone)) {
    return std::nullopt;
  }
  return zone;
}

// The offsets that a number could give: in hours, minutes or seconds, and without its sign, since
// some programs count westwards.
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
  if (read_cell(cell).kind == CellKind::number) return is_offset_number(name, cell);
  return parse_offset(cell) && ((cell.size() > 2 && absl::ascii_isalpha(cell[0])) ||
                                has_any(name, {"zon", "offset", "tz", "utc", "gmt"}));
}

// A cell that names no known zone says nothing.
bool allows(std::string_view cell, absl::Time time, int offset_s) {
  if (const std::optional<int> named_s = parse_offset(cell)) {
    if (*named_s == offset_s) return true;
    if (read_cell(cell).kind != CellKind::number) {
      return is_winter_zone(cell) && *named_s + 3600 == offset_s;
    }
  }
  if (const std::array offsets_s = offsets_s_of(cell); std::isfinite(offsets_s[0])) {
    return std::ranges::count(offsets_s, std::abs(offset_s)) > 0;
  }
  const std::optional<absl::TimeZone> zone = zone_of_place(cell);
  return !zone || zone->At(time).offset == offset_s;
}

// Without the empty cells that a spreadsheet adds.
std::string text_of(const SampleRow& title) {
  std::string text;
  for (const std::string& cell : title.cells) {
    if (!cell.empty()) text.append(text.empty() ? "" : ",").append(cell);
  }
  return text;
}

// Not so `Site time zone: Europe/Helsinki`, which may stand above times in UTC.
std::optional<absl::TimeZone> zone_given_by(const std::string& title) {
  static const std::regex kGivesZone(
      R"((^|[,;|(])\W*(time[ _]?zone|tz|tidszon|zeitzone)\W+([\w/+-]+))", std::regex::icase);
  std::smatch found;
  if (title.size() > kTextBytesMax || !std::regex_search(title, found, kGivesZone)) return {};
  return zone_of_place(found.str(3));
}

void add_zones_named_in(const std::string& title, std::vector<absl::TimeZone>& zones) {
  for (const absl::string_view part : absl::StrSplit(title, absl::ByAnyChar(" \t,;|:=.()[]\"'"))) {
    const std::string word(part);
    std::optional<absl::TimeZone> zone = zone_of_place(word);
    if (word == "UTC" || word == "GMT") zone = absl::UTCTimeZone();
    if (zone && std::ranges::count(zones, *zone) == 0) zones.push_back(*zone);
  }
}

}  // namespace

std::vector<size_t> find_zone_columns(const TableHead& head, const Options& options) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    const std::string name = plain_name(head.header.cell(column));
    const size_t zones = std::ranges::count_if(
        head.data, [&](const SampleRow& row) { return is_zone(name, row.cell(column)); });
    if (2 * zones > head.data.size() && column != head.time_column &&
        !has_given_role(options, head.header, column)) {
      columns.push_back(column);
    }
  }
  return columns;
}

bool title_says_utc(const SampleRow& title) {
  static const std::regex kSaysUtc(
      R"(\W*time[ _]?zone\W*(etc/)?(utc|gmt)([ ,]?\+0{1,2}(:?00)?)?\W*)", std::regex::icase);
  const std::string text = text_of(title);
  return text.size() <= kTextBytesMax && std::regex_match(text, kSaysUtc);
}

ZoneColumns::ZoneColumns(const TableLayout& layout, const Options& options)
    : layout_(layout), options_(options) {
  for (const SampleRow& title : layout.titles) {
    const std::optional<absl::TimeZone> zone = zone_given_by(text_of(title));
    if (zone && title_zones_.empty()) title_zones_.push_back(*zone);
  }
  if (title_zones_.empty()) return;
  for (const SampleRow& title : layout.titles) add_zones_named_in(text_of(title), title_zones_);
}

void ZoneColumns::check(const Row& row, int64_t time_ns, const absl::TimeZone& zone,
                        Doubts& doubts) const {
  if (title_zones_.empty() && layout_.zone_columns.empty()) return;
  const absl::Time time = absl::FromUnixNanos(time_ns);
  const int offset_s = zone.At(time).offset;
  const auto agrees = [&](const absl::TimeZone& named) {
    return named.At(time).offset == offset_s;
  };
  if (!title_zones_.empty() && std::ranges::none_of(title_zones_, agrees)) {
    doubts.raise(Doubt::zone,
                 "line {0}: a title says {1}, but --zone says {2}. Load this file with --zone {1}, "
                 "or remove that title if its clock is another or ignores daylight saving.",
                 row.line, title_zones_.front().name(), options_.zone);
  }
  for (const size_t column : layout_.zone_columns) {
    if (allows(row.cell(column), time, offset_s)) continue;
    doubts.raise(Doubt::zone,
                 "line {}: column {} says {}, but --zone says {}. Load this file with the zone of "
                 "its times, or use --text-column, --float-column or --ignore-column if that "
                 "column is not it.",
                 row.line, shown(layout_.columns[column].name), shown(row.cell(column)),
                 options_.zone);
  }
}

}  // namespace weir::load
