#include "collect/points/point_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>

#include "base/sheet.h"
#include "lines/line_protocol.h"
#include "span/series_key.h"

namespace weir {
namespace {

constexpr size_t kListBytesMax = size_t{64} << 20;
constexpr Duration kEveryMin = 10ms;

enum Column : uint8_t {
  device,
  address,
  name,
  tags,
  kind,
  order,
  every,
  scale,
  offset,
  unit,
  description
};
constexpr auto kColumns =
    std::to_array<std::string_view>({"device", "address", "name", "tags", "kind", "order", "every",
                                     "scale", "offset", "unit", "description"});
using Cells = std::array<std::string, kColumns.size()>;

// A comma is a decimal mark, unless it could as well part thousands.
Result<double> read_number(const std::string& cell, double fallback) {
  static const std::regex kThousands(R"(-?[1-9]\d{0,2},\d{3})");
  if (cell.empty()) return fallback;
  const std::string plain = absl::StrReplaceAll(cell, {{"\u2212", "-"}});
  if (plain.size() < 10 && std::regex_match(plain, kThousands)) {
    return invalid("'{}' has two meanings. Write it with no comma, or with a point", cell);
  }
  double number = 0;
  if (absl::SimpleAtod(absl::StrReplaceAll(plain, {{",", "."}}), &number) &&
      std::isfinite(number)) {
    return number;
  }
  return invalid("'{:.60}' is not a number", cell);
}

Result<PointRow> read_point(Cells cells, size_t line) {
  for (const Column needed : {device, address, name}) {
    if (cells[needed].empty()) return invalid("the {} is missing", kColumns[needed]);
  }
  WEIR_ASSIGN(std::string key, point_key(cells[name], cells[device], cells[tags]));
  const Result<double> factor = read_number(cells[scale], 1);
  const Result<double> shift = read_number(cells[offset], 0);
  WEIR_TRY(at("scale", factor.status()));
  WEIR_TRY(at("offset", shift.status()));
  if (*factor == 0) return invalid("scale: 0 would make every value the same");
  std::optional<Duration> period;
  if (!cells[every].empty()) {
    const Result<Duration> length = parse_duration(absl::StrReplaceAll(cells[every], {{" ", ""}}));
    WEIR_TRY(at("every", length.status()));
    if (*length < kEveryMin) return invalid("every: the least is {}", format_duration(kEveryMin));
    period = *length;
  }
  return PointRow{line,
                  cells[device],
                  cells[address],
                  absl::AsciiStrToLower(cells[kind]),
                  absl::AsciiStrToUpper(cells[order]),
                  period,
                  cells[unit],
                  cells[description],
                  PointWriter(std::move(key), *factor, *shift)};
}

Result<Cells> cells_of(const sheet::Row& row, const std::vector<size_t>& columns) {
  Cells cells;
  for (size_t place = 0; const std::string& cell : row.cells) {
    const size_t column = place < columns.size() ? columns[place] : SIZE_MAX;
    ++place;
    if (cell.empty() || column == kColumns.size()) continue;
    if (column == SIZE_MAX) {
      return invalid("'{:.60}' is under no heading. A cell with a comma needs double quotes", cell);
    }
    if (cell.size() > sheet::kCellBytesMax) {
      return too_large("{}: a cell has {} bytes at most", kColumns[column], sheet::kCellBytesMax);
    }
    cells[column] = cell;
  }
  return cells;
}

}  // namespace

Result<std::string> point_key(std::string_view name, std::string_view device,
                              std::string_view tags) {
  const auto is_awkward = [](unsigned char byte) { return byte < ' ' || byte == '\\'; };
  if (std::ranges::any_of(name, is_awkward) || std::ranges::any_of(tags, is_awkward) ||
      name.starts_with('#')) {
    return invalid("a name or tag cannot have a line break or a backslash, or begin with #");
  }
  std::string key;
  append_escaped_measurement(key, name);
  append_escaped_name(key += ",device=", device);
  if (!tags.empty()) {
    (key += ',') += absl::StrReplaceAll(std::string(tags), {{", ", ","}, {" ", "\\ "}});
  }
  Result<std::string> canonical = canonical_key(key);
  WEIR_TRY(at("tags", canonical.status()));
  return canonical;
}

Result<std::vector<PointRow>> read_point_list(std::string_view bytes, const std::string& encoding) {
  if (bytes.size() > kListBytesMax) return too_large("it has over {} MiB", kListBytesMax >> 20);
  WEIR_ASSIGN(const std::string text, sheet::as_utf8(bytes, encoding));
  WEIR_ASSIGN(const sheet::Heading heading, sheet::find_heading(text, kColumns));
  WEIR_ASSIGN(const auto columns, sheet::columns_of(heading.row, kColumns, "A point list"));
  std::vector<PointRow> points;
  std::map<std::string, size_t> lines_by_key;
  const auto take = [&](const sheet::Row& row) -> Status {
    const bool is_remark = row.cells.size() == 1 && row.cells[0].starts_with('#');
    if (row.line <= heading.row.line || is_remark || row.cells == heading.row.cells) return ok();
    WEIR_ASSIGN(Cells cells, cells_of(row, columns));
    WEIR_ASSIGN(points.emplace_back(), read_point(std::move(cells), row.line));
    const auto [first, is_new] = lines_by_key.try_emplace(points.back().point.key(), row.line);
    return is_new ? ok() : invalid("line {} has the same device, name and tags", first->second);
  };
  WEIR_TRY(sheet::for_each_row(text, heading.delimiter, [&](const sheet::Row& row) {
    const Status taken = take(row);
    return taken.ok() ? taken : at(fmt::format("line {}", row.line), taken);
  }));
  return points;
}

CatalogDraft::CatalogDraft() {
  sheet::append_row({"pattern", "hold", "unit", "description"}, text_);
}

void CatalogDraft::add(const PointRow& row, Duration hold) {
  const std::string pattern =
      absl::StrReplaceAll(row.point.key(), {{"[", "[[]"}, {"*", "[*]"}, {"?", "[?]"}});
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(hold).count();
  sheet::append_row({pattern + " value", fmt::format("{}s", seconds), row.unit, row.description},
                    text_);
}

}  // namespace weir
