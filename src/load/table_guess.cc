#include "load/table_guess.h"

#include <algorithm>

#include "load/time_reader.h"

namespace weir::load {
namespace {

// Rarest first: a file with semicolons may well have commas too.
constexpr std::string_view kDelimiters = "\t;|,";

bool could_be_formatted(std::string_view cell) {
  return is_any_time(cell) || could_be_bad_time(cell);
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

}  // namespace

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

}  // namespace weir::load
