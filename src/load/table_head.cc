#include "load/table_head.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <ranges>

#include "lines/line_protocol.h"
#include "load/cell.h"
#include "load/header_rows.h"
#include "load/time_reader.h"

namespace weir::load {
namespace {

Result<int64_t> find_unit_ns(const TableHead& head, const Options& options, Doubts& doubts) {
  if (!options.time_format.empty()) return 0;
  if (count_rows(head.data, head.time_column, is_spelled_date) * 2 >= head.data.size()) return 0;
  if (options.precision == "excel") return kDayNs;
  if (!options.precision.empty()) return parse_precision(options.precision);
  if (count_rows(head.data, head.time_column, is_date) * 2 >= head.data.size()) return 0;
  // A device with a wrong clock may have written the first rows.
  for (const SampleRow& row : head.data | std::views::reverse) {
    const std::string_view count = row.cell(head.time_column);
    if (is_surely_since_1970(count)) return likely_unit_ns(count);
  }
  if (count_rows(head.data, head.time_column, is_number) == 0) return 0;
  doubts.raise(
      Doubt::time_unit,
      "{} is a plain number whose size does not show what it counts. Use "
      "--precision excel for a spreadsheet's serial dates, or --precision s, ms, us or ns for a "
      "count since 1970; write any other time as a date.",
      head.first_cell(head.time_column));
  return 0;
}

// No column is surely the time. Names those that may be.
void doubt_time_column(const TableHead& head, Doubts& doubts) {
  std::vector<std::string> cells;
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    const std::string_view cell = head.data[0].cell(column);
    if (head.has_role[column] || !(names_time(head.header.cell(column)) || is_count(cell) ||
                                   (could_be_bad_time(cell) && !is_number(cell))))
      continue;
    doubts.unsettle(column);
    if (cells.size() < 4) cells.push_back(head.first_cell(column));
  }
  doubts.raise(Doubt::time_column,
               "no column that line {} names is surely the time{}{}. Name the one that is with "
               "--time-column. If the table was not found, give --header-line or --delimiter.",
               head.header.line, cells.empty() ? "" : ". It could be ", fmt::join(cells, ", or "));
}

// Of a table in which no time can be read, to say why and to draft its layout.
Result<TableHead> head_without_times(const Guess& guess, const Options& options, Doubts& doubts) {
  const Sample& sample = guess.sample;
  const size_t width = sample[sample.size() / 2].cells.size();
  const auto header = std::ranges::find_if(sample, [&](const SampleRow& row) {
    return options.header_line > 0 || row.cells.size() >= width;
  });
  TableHead head{guess.delimiter, *header, {header + 1, sample.end()}};
  if (head.data.empty()) return invalid("it has no rows below its header");
  head.has_role = given_roles(options, head.header, head.header.cells.size());
  const std::vector<std::string>& names = head.header.cells;
  std::optional<size_t> column;
  if (!options.time_column.empty()) {
    column = find_column(head.header, options.time_column);
    if (!column) {
      return invalid("the time column {} is not a column of line {}", shown(options.time_column),
                     head.header.line);
    }
  } else if (std::ranges::count_if(names, names_time) == 1) {
    column = std::ranges::find_if(names, names_time) - names.begin();
  }
  head.time_column = column.value_or(0);
  if (column) {
    doubts.raise(Doubt::time_format,
                 "{} is not spelled as any time that is read unaided. Give its spelling as "
                 "time_format in a layout, with the zone that it is in.",
                 head.first_cell(*column));
  } else {
    doubt_time_column(head, doubts);
  }
  return head;
}

}  // namespace

bool names_time(std::string_view name) {
  const std::string plain = plain_name(name);
  const auto contains = [&](const char* word) { return plain.find(word) != std::string::npos; };
  return std::ranges::any_of(std::array{"time", "date", "datum", "zeit", "epoch"}, contains) ||
         plain == "ts" || plain == "t" || plain.starts_with("tid");
}

std::string TableHead::first_cell(size_t column) const {
  const auto filled =
      std::ranges::find_if(data, [&](const SampleRow& row) { return !row.cell(column).empty(); });
  const SampleRow& row = filled == data.end() ? data[0] : *filled;
  return fmt::format(
      "line {}: {} in column {}", row.line, shown(row.cell(column)),
      header.cell(column).empty() ? fmt::to_string(column + 1) : shown(header.cell(column)));
}

void doubt_two_times(const SampleRow& header, size_t one, size_t other, Doubts& doubts) {
  doubts.unsettle(one);
  doubts.raise_on(
      other, Doubt::time_column,
      "line {}: columns {} and {} could both hold the times. Say which does with --time-column. "
      "If each sensor has its own, load the file once for each, and leave out the others' columns "
      "with --ignore-column.",
      header.line, shown(header.cell(std::min(one, other))),
      shown(header.cell(std::max(one, other))));
}

bool is_rule(Cells cells) {
  return std::ranges::all_of(cells, [](std::string_view cell) {
    return cell.find_first_not_of("-=_*+ \x1a") == std::string_view::npos;
  });
}

bool is_comment(Cells cells) {
  return cells[0].starts_with("# ") || (cells.size() == 1 && cells[0].starts_with('#'));
}

std::string plain_name(std::string_view name) {
  std::string plain;
  for (const unsigned char letter : name) {
    if (absl::ascii_isalnum(letter) || letter >= 0x80) plain += absl::ascii_tolower(letter);
  }
  return plain;
}

std::optional<size_t> find_column(const SampleRow& header, std::string_view name) {
  const auto named = std::ranges::find(header.cells, name);
  if (named != header.cells.end()) return named - header.cells.begin();
  // The last column may lack even the delimiter before its name.
  const bool is_unnamed = name.starts_with("column ");
  size_t number = 0;
  if (!absl::SimpleAtoi(std::string(name.substr(is_unnamed ? 7 : 0)), &number) || number == 0)
    return std::nullopt;
  return number <= header.cells.size() + (is_unnamed ? 1 : 0) ? std::optional(number - 1)
                                                              : std::nullopt;
}

Result<TableHead> find_table_head(const TextFile& file, const Options& options, Doubts& doubts) {
  WEIR_ASSIGN(const Guess guess, best_guess(file, options));
  if (guess.timed_rows == 0) return head_without_times(guess, options, doubts);
  const Sample& sample = guess.sample;
  const size_t first_timed = find_first_data(guess);
  size_t header = 0;
  if (options.header_line == 0) {
    WEIR_ASSIGN(header, find_header(guess, first_timed, doubts));
  }
  TableHead head{guess.delimiter, sample[header], {}, guess.time_columns[0]};
  head.given_clock_column = guess.clock_column;
  if (guess.time_columns.size() > 1)
    doubt_two_times(head.header, guess.time_columns[0], guess.time_columns[1], doubts);
  head.has_role = given_roles(options, head.header, head.header.cells.size());
  Sample timed;
  std::ranges::copy_if(sample, std::back_inserter(timed), [&](const SampleRow& row) {
    return guess.is_time(row.cell(head.time_column));
  });
  size_t first_data = header + 1;
  for (; first_data < first_timed; ++first_data) {
    const SampleRow& row = sample[first_data];
    const std::vector<std::string_view> cells(row.cells.begin(), row.cells.end());
    if (is_rule(cells)) continue;
    if (is_comment(cells)) {
      head.captions.push_back(row);
      continue;
    }
    if (head.units.size() == kUnitRowsMax || !holds_units(row, timed, head.time_column)) break;
    head.units.push_back(row);
    if (cells.size() == 1) head.captions.push_back(row);
  }
  head.titles.assign(sample.begin(), sample.begin() + header);
  if (options.header_line > 0) {
    WEIR_ASSIGN(head.titles, read_sample(file, head.delimiter, 0, options.header_line));
  }
  head.data.assign(sample.begin() + first_data, sample.end());
  if (head.data.empty()) return invalid("it has no rows below its header");
  // A bare number is a time only under a name that says so, or as a data frame's unnamed index.
  const std::string_view name = head.header.cell(head.time_column);
  if (guess.is_time != is_spelled_date && !names_time(name) && !name.empty() &&
      (options.time_column.empty() || guess.clock_column)) {
    doubt_time_column(head, doubts);
    return head;
  }
  WEIR_ASSIGN(head.unit_ns, find_unit_ns(head, options, doubts));
  return head;
}

}  // namespace weir::load
