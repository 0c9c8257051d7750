#include "load/zone_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "load/cell.h"
#include "load/date_text.h"
#include "load/stated_zone.h"

namespace weir::load {
namespace {

constexpr size_t kTextBytesMax = 200;  // of a name, since matching recurses

bool has_any(const std::string& name, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](auto word) { return name.find(word) != name.npos; });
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

void ZoneColumns::check(const Row& row, int64_t time_ns, const absl::TimeZone& zone,
                        Doubts& doubts) const {
  for (const size_t column : layout_.zone_columns) {
    const absl::Time time = absl::FromUnixNanos(time_ns);
    if (allows(row.cell(column), time, zone.At(time).offset)) continue;
    doubts.raise(Doubt::zone,
                 "line {}: column {} says {}, but --zone says {}. Load this file with the zone of "
                 "its times, or use --text-column, --float-column or --ignore-column if that "
                 "column is not it.",
                 row.line, shown(layout_.columns[column].name), shown(row.cell(column)),
                 options_.zone);
  }
}

}  // namespace weir::load
