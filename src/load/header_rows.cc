#include "load/header_rows.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "load/cell.h"
#include "load/time_reader.h"

namespace weir::load {
namespace {

// A title may give the start and the end of an export, and when it was made.
constexpr size_t kTimedTitlesMax = 3;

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

}  // namespace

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

}  // namespace weir::load
