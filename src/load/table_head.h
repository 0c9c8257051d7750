// Finds a CSV file's table among its first rows: the delimiter, the header and the times.
#pragma once

#include <optional>

#include "load/csv_rows.h"
#include "load/doubts.h"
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
  std::vector<bool> has_role;  // by column: an option other than --time-column says what it is for

  // Whether the column is left to the rules.
  bool is_open(size_t column) const { return column != time_column && !has_role[column]; }
  // Such as `line 2: '10:00' in column 'From'`.
  std::string first_cell(size_t column) const;
};

// Raises a doubt if it is unclear which column holds the times, or how.
Result<TableHead> find_table_head(const TextFile& file, const Options& options, Doubts& doubts);

// A line of dashes or the like, and a line that begins with `#`.
bool is_rule(Cells cells);
bool is_comment(Cells cells);

// By name, or else by number from 1: as `3`, or as `column 3`.
std::optional<size_t> find_column(const SampleRow& header, std::string_view name);

// Whether the name has a word such as `time` or `date` in it.
bool names_time(std::string_view name);
void doubt_two_times(const SampleRow& header, size_t one, size_t other, Doubts& doubts);

// Lower case, and letters and digits only: `Tag Name` is `tagname`.
std::string plain_name(std::string_view name);

}  // namespace weir::load
