#include "load/table_head.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <ranges>

#include "lines/line_protocol.h"
#include "load/cell.h"
#include "load/time_reader.h"

namespace weir::load {
namespace {

using Sample = std::vector<SampleRow>;

constexpr size_t kSampleRowsMax = 300;
constexpr size_t kSampleBytesMax = 16 << 20;
// A logger may give each column's unit, its kind of mean, and its type.
constexpr size_t kUnitRowsMax = 3;
// A title may give the start and the end of an export, and when it was made.
constexpr size_t kTimedTitlesMax = 3;

// Rarest first: a file with semicolons may well have commas too.
constexpr std::string_view kDelimiters = "\t;|,";

bool is_date(std::string_view cell) {
  const std::optional<DateText> date = parse_date_text(cell);
  return date && (day_of(*date, DateOrder::dmy) || day_of(*date, DateOrder::mdy) ||
                  day_of(*date, DateOrder::ymd));
}
bool is_number(std::string_view cell) { return read_cell(cell).kind == CellKind::number; }
bool is_spelled_date(std::string_view cell) { return is_date(cell) && !is_number(cell); }
bool is_count(std::string_view cell) { return is_date(cell) || likely_unit_ns(cell) != 0; }
bool is_any_time(std::string_view cell) { return is_date(cell) || is_number(cell); }

// More digits than a name or a unit has, even `UTC+01:00`; or a spreadsheet's `#####` or `#REF!`.
bool could_be_bad_time(std::string_view cell) {
  if (cell.starts_with('#') && (cell.ends_with("###") || cell.ends_with('!') || cell == "#N/A"))
    return true;
  return std::ranges::count_if(cell, absl::ascii_isdigit) > 4 && !names_time(cell);
}

bool could_be_formatted(std::string_view cell) {
  return is_any_time(cell) || could_be_bad_time(cell);
}

// By column, for as many as `width`.
std::vector<bool> given_roles(const Options& options, const SampleRow& header, size_t width) {
  std::vector<bool> given(width);
  const std::vector parts{options.clock_column, options.fraction_column};
  for (const auto* names : {&options.tag_columns, &options.float_columns, &options.integer_columns,
                            &options.text_columns, &options.ignored_columns, &parts}) {
    for (const std::string& name : *names) {
      const size_t column = name.empty() ? width : find_column(header, name).value_or(width);
      if (column < width) given[column] = true;
    }
  }
  return given;
}

using CellTest = bool (*)(std::string_view);

// The first rows from `from_line` on, and above `end_line`.
Result<Sample> read_sample(const TextFile& file, char delimiter, uint64_t from_line,
                           uint64_t end_line = UINT64_MAX) {
  Sample sample;
  size_t bytes = 0;
  WEIR_TRY(read_rows(file, delimiter, [&](const Row& row) {
    if (row.line < from_line) return true;
    if (row.line >= end_line) return false;
    sample.push_back({row.line, {row.cells.begin(), row.cells.end()}, row.width});
    for (const std::string_view cell : row.cells) bytes += cell.size() + sizeof(std::string);
    return sample.size() < kSampleRowsMax && (bytes < kSampleBytesMax || sample.size() < 4);
  }));
  return sample;
}

size_t count_rows(const Sample& sample, size_t column, CellTest test) {
  return std::ranges::count_if(sample,
                               [&](const SampleRow& row) { return test(row.cell(column)); });
}

// The columns in which nearly as many rows pass the test as in the best one.
std::vector<size_t> columns_passing(const Sample& sample, CellTest test,
                                    const std::vector<size_t>& among) {
  std::vector<size_t> counts;
  counts.reserve(among.size());
  for (const size_t column : among) {
    counts.push_back(std::ranges::count_if(sample, [&](const SampleRow& row) {
      return row.cells.size() > 1 && test(row.cell(column));
    }));
  }
  std::vector<size_t> columns;
  const size_t most = counts.empty() ? 0 : std::ranges::max(counts);
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] * 10 > most * 9) columns.push_back(among[i]);
  }
  return columns;
}

// A reading of the file under one delimiter.
struct Guess {
  char delimiter = ',';
  Sample sample;
  std::vector<size_t> time_columns;
  CellTest is_time = nullptr;
  size_t timed_rows = 0;
  std::optional<size_t> clock_column;
};

void find_named_time_column(Guess& guess, const Options& options) {
  guess.is_time = options.time_format.empty() ? is_any_time : could_be_formatted;
  for (const SampleRow& row : guess.sample) {
    if (const std::optional<size_t> column = find_column(row, options.time_column);
        column && row.cells.size() > 1) {
      if (count_rows(guess.sample, *column, is_clock_text) >
          count_rows(guess.sample, *column, guess.is_time)) {
        guess.clock_column = column;
      } else {
        guess.time_columns = {*column};
      }
      return;
    }
  }
}

// This only finds the table. Whether the column is surely the time is judged with its name known.
void find_time_columns(Guess& guess, const Options& options) {
  std::vector<size_t> all;
  for (const SampleRow& row : guess.sample) {
    while (all.size() < row.cells.size()) all.push_back(all.size());
  }
  for (const size_t width = all.size(); const SampleRow& row : guess.sample) {
    const std::vector<bool> given = given_roles(options, row, width);
    std::erase_if(all, [&](size_t column) { return given[column]; });
  }
  // InfluxDB 1's export leaves no doubt, whatever its fields hold.
  const auto first_row_has = [&](size_t column, std::string_view name) {
    return !guess.sample.empty() && guess.sample[0].cell(column) == name;
  };
  if (first_row_has(0, "name") && first_row_has(1, "tags") && first_row_has(2, "time")) all = {2};
  std::vector<size_t> named = all;
  std::erase_if(named,
                [&](size_t column) { return count_rows(guess.sample, column, names_time) == 0; });

  size_t rows_to_beat = 0;
  const auto consider = [&](CellTest test, const std::vector<size_t>& among) {
    std::vector<size_t> columns = columns_passing(guess.sample, test, among);
    const size_t rows = columns.empty() ? 0 : count_rows(guess.sample, columns[0], test);
    if (rows <= rows_to_beat) return;
    // A date or two in title rows must not outweigh a column of numbers.
    rows_to_beat = rows <= 2 ? rows : 4 * rows;
    guess.time_columns = std::move(columns);
    guess.is_time = test;
  };
  if (!options.time_format.empty()) consider(could_be_formatted, named);
  consider(is_spelled_date, all);
  consider(is_count, named);
  if (!all.empty() && all[0] == 0) consider(is_count, {0});
  consider(is_number, named);
}

// One with no timed rows if only its cells can be made out.
Result<Guess> best_guess(const TextFile& file, const Options& options) {
  std::string_view delimiters =
      options.delimiter == "tab" ? "\t" : std::string_view(options.delimiter);
  if (delimiters.empty()) delimiters = kDelimiters;
  Guess best;
  Status failure;
  for (const char delimiter : delimiters) {
    Result<Sample> sample = read_sample(file, delimiter, options.header_line);
    failure = sample.status();
    if (!sample.ok()) continue;
    Guess guess{delimiter, *std::move(sample)};
    if (!options.time_column.empty()) find_named_time_column(guess, options);
    if (options.time_column.empty() || guess.clock_column) find_time_columns(guess, options);
    if (guess.time_columns.empty()) {
      const bool has_cells =
          !guess.sample.empty() && guess.sample[guess.sample.size() / 2].width > 1;
      if (has_cells && best.sample.empty()) best = std::move(guess);
      continue;
    }
    guess.timed_rows = count_rows(guess.sample, guess.time_columns[0], guess.is_time);
    if (guess.timed_rows * 2 > best.timed_rows * 3 || best.sample.empty()) best = std::move(guess);
  }
  if (best.timed_rows > 0) return best;
  WEIR_TRY(failure);
  if (best.sample.size() > 1) return best;
  return invalid(
      "no rows with a time and a value are among its first {}. If it has some, say where with "
      "--time-column, --delimiter and --header-line; a file that is not UTF-8 needs --encoding",
      kSampleRowsMax);
}

// A header has no numbers for names, at least not for all of them, and reaches the last value.
bool could_be_header(const SampleRow& row, size_t named_cells) {
  const auto is_word = [](const std::string& cell) {
    return std::ranges::any_of(cell, absl::ascii_isalpha);
  };
  return row.cells.size() >= named_cells && std::ranges::any_of(row.cells, is_word);
}

// A logger's `TIMESTAMP,BattV` above `TS,Volts` is names above units, but it could be a title
// above names.
bool is_rival_header(const SampleRow& above, const SampleRow& row, size_t time_column) {
  return above.line + 1 == row.line && above.cells != row.cells &&
         names_time(above.cell(time_column)) && std::ranges::none_of(above.cells, is_any_time);
}

// As `Start date;2024-01-01`, `Time step;15 min` and `Time zone;UTC` do, though they name a time.
bool seems_title(const SampleRow& row, size_t time_column) {
  constexpr auto kLabels = std::to_array<std::string_view>(
      {"timezone", "tidszon", "zeitzone", "dateformat", "timeformat"});
  const auto is_setting = [&](std::string_view cell) {
    if (is_spelled_date(cell) && could_be_bad_time(cell)) return true;
    return row.cells.size() == 2 &&
           (is_clock_text(cell) || read_cell(cell).kind == CellKind::quantity);
  };
  return std::ranges::count(kLabels, plain_name(row.cell(time_column))) > 0 ||
         std::ranges::any_of(row.cells, is_setting);
}

// Title rows and rows of units may stand above and below the header.
Result<size_t> find_header(const Guess& guess, size_t first_data, Doubts& doubts) {
  const Sample& sample = guess.sample;
  const size_t time_column = guess.time_columns[0];
  // The times need no name, even in the last column.
  const size_t width = std::max<size_t>(2, sample[first_data].cells.size());
  const size_t named_cells = time_column + 1 == width ? width - 1 : width;
  std::vector<size_t> candidates;
  for (size_t i = 0; i < first_data; ++i) {
    if (!could_be_header(sample[i], named_cells) || could_be_bad_time(sample[i].cell(time_column)))
      continue;
    // A blank line sets a title apart.
    if (i > 0 && sample[i].line > sample[i - 1].line + 1) candidates.clear();
    candidates.push_back(i);
  }
  const auto either = [&](size_t upper, size_t lower) {
    doubts.raise(Doubt::header,
                 "lines {} and {} could both name the columns. Say which with --header-line.",
                 sample[upper].line, sample[lower].line);
    return doubts.status();
  };
  for (const size_t row : candidates | std::views::reverse) {
    if (!names_time(sample[row].cell(time_column))) continue;
    if (std::ranges::binary_search(candidates, row - 1) &&
        is_rival_header(sample[row - 1], sample[row], time_column))
      return either(row - 1, row);
    if (row != candidates.back() && seems_title(sample[row], time_column))
      return either(row, *std::ranges::upper_bound(candidates, row));
    return row;
  }
  if (candidates.size() == 1) return candidates[0];
  if (candidates.empty()) {
    // The check of each row against the header will then say what is wrong.
    if (first_data > 0 && sample[first_data - 1].cells.size() > 1 &&
        !could_be_bad_time(sample[first_data - 1].cell(time_column)))
      return first_data - 1;
    return invalid("no row above line {} names the columns. Add one", sample[first_data].line);
  }
  return either(candidates[candidates.size() - 2], candidates.back());
}

// A header below titles is the first row to name the time, or the first that is as wide as the
// data. Gives the first row with a time, after any units.
std::optional<size_t> data_under_header(const Guess& guess, size_t header) {
  const Sample& sample = guess.sample;
  const size_t column = guess.time_columns[0];
  const Sample above(sample.begin(), sample.begin() + header);
  for (size_t i = header + 1; i < std::min(sample.size(), header + 2 + kUnitRowsMax); ++i) {
    if (!guess.is_time(sample[i].cell(column))) continue;
    const bool is_named_above = count_rows(above, column, names_time) > 0;
    const size_t width = sample[i].cells.size();
    const auto is_narrower = [&](const SampleRow& row) { return row.cells.size() < width; };
    const bool is_first_to_fit =
        could_be_header(sample[header], width) && std::ranges::all_of(above, is_narrower);
    if (!is_named_above && (names_time(sample[header].cell(column)) || is_first_to_fit)) return i;
    break;
  }
  return std::nullopt;
}

// The first row with a time, unless a header follows it: then it was a title, such as an export's
// date. Below another row, a time is no title if it has a number beside it, or comes first of
// several cells, where a title has its label.
size_t find_first_data(const Guess& guess) {
  const Sample& sample = guess.sample;
  const size_t column = guess.time_columns[0];
  size_t first = sample.size();
  for (size_t i = 0, timed_rows = 0; i < sample.size() && timed_rows <= kTimedTitlesMax; ++i) {
    if (guess.is_time(sample[i].cell(column))) {
      ++timed_rows;
      first = std::min(first, i);
      const auto numbers = std::ranges::count_if(sample[i].cells, is_number);
      if (i > 0 && column == 0 && sample[i].cells.size() > 1 && sample[i - 1].cells.size() > 1)
        break;
      if (i > 0 && numbers > (is_number(sample[i].cell(column)) ? 1 : 0)) break;
    } else if (const std::optional<size_t> data = data_under_header(guess, i)) {
      if (first < i || (*data == i + 1 && names_time(sample[i].cell(column)))) return *data;
    }
  }
  return first;
}

// Units are words above columns that hold no words. Any other row is data, even if its time is bad.
bool holds_units(const SampleRow& row, const Sample& data, size_t time_column) {
  if (could_be_bad_time(row.cell(time_column))) return false;
  const auto is_words = [](std::string_view cell) {
    return read_cell(cell).kind >= CellKind::quantity;
  };
  const auto is_value = [](std::string_view cell) {
    const CellKind kind = read_cell(cell).kind;
    return kind == CellKind::number || kind == CellKind::boolean;
  };
  bool has_unit = false;
  bool has_other_words = false;
  for (size_t column = 0; column < row.cells.size(); ++column) {
    const std::string& cell = row.cells[column];
    if (is_value(cell)) return false;
    if (column == time_column || !is_words(cell)) continue;
    const bool is_unit = count_rows(data, column, is_value) > count_rows(data, column, is_words);
    const auto has_it = [&](const SampleRow& other) { return other.cell(column) == cell; };
    if (!plain_name(cell).empty() && std::ranges::any_of(data, has_it)) return false;
    has_unit |= is_unit;
    has_other_words |= !is_unit && !plain_name(cell).empty();
  }
  return has_unit || !has_other_words;
}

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
