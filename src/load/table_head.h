// Finds a CSV file's table among its first rows: the delimiter, the header and the times.
#pragma once

#include <optional>

#include "load/csv_rows.h"
#include "load/options.h"

namespace weir::load {

struct SampleRow {
  uint64_t line = 0;
  std::vector<std::string> cells;
  size_t width = 0;  // as a Row has it

  std::string_view cell(size_t column) const {
    return column < cells.size() ? std::string_view(cells[column]) : "";
  }
};

struct TableHead {
  char delimiter = ',';
  SampleRow header;
  std::vector<SampleRow> data;  // the first rows after the header and any rows of units
  size_t time_column = 0;
  std::optional<size_t> given_clock_column;  // if --time-column names a column of clocks
  int64_t unit_ns = 0;                       // of times that are plain numbers; zero for dates
  std::vector<SampleRow> titles;             // the rows above the header
  std::vector<SampleRow> units;              // the rows between the header and the data
  std::vector<SampleRow> captions;           // the comments there, and rows of one cell
};

Result<TableHead> find_table_head(const TextFile& file, const Options& options);

// A line of dashes or the like, and a line that begins with `#`.
bool is_rule(Cells cells);
bool is_comment(Cells cells);

// By name, or else by number from 1.
std::optional<size_t> find_column(const SampleRow& header, std::string_view name);

// Whether an option other than --time-column says what the column is for.
bool has_given_role(const Options& options, const SampleRow& header, size_t column);

// Whether the name has a word such as `time` or `date` in it.
bool names_time(std::string_view name);
// The refusal of a table that has two columns of times.
Status two_time_columns(const SampleRow& header, size_t one, size_t other);

// Lower case, and letters and digits only: `Tag Name` is `tagname`.
std::string plain_name(std::string_view name);

}  // namespace weir::load
